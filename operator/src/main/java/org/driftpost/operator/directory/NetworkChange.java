package org.driftpost.operator.directory;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OfficeKeys.OfficeEntry;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.operator.plan.NameList;
import org.driftpost.operator.plan.RelayRow;
import org.jspecify.annotations.Nullable;

/**
 * A signed update that is not yet published, and how it differs from the previous file.
 *
 * @param previousEntries the previous entry of each relay that is not new, by its new name
 * @param misplacedNames the relays that are revoked, since their certificate is for another zone
 * @param officeChosen whether the operator has named the office
 * @param mergeRisks what the merge with another copy of the directory changes; usually nothing
 */
public record NetworkChange(
    OperatorState previous,
    OperatorState next,
    Map<String, RelayEntry> previousEntries,
    List<String> misplacedNames,
    boolean officeChosen,
    List<String> mergeRisks) {

  /** Returns one line for each changed setting and relay. */
  public List<String> listChanges() {
    List<String> lines = new ArrayList<>();
    for (Setting setting : Setting.values()) {
      String before = Setting.formatValue(previous.network().get(setting));
      String after = Setting.formatValue(next.network().get(setting));
      if (!before.equals(after)) {
        lines.add("Set " + setting.getName() + " from " + before + " to " + after + ".");
      }
    }
    List<NetworkTable> tables = next.network().getTextCodec().getNetworkTables();
    tables.stream()
        .skip(previous.network().getTextCodec().getNetworkTables().size())
        .forEach(
            table -> lines.add("Added a text table of " + table.getEncoded().length + " bytes."));
    AppRelease release = findNewRelease();
    if (release != null) {
      lines.add(
          "Released the app %s of %s bytes. Its certificate has the SHA-256 %s."
              .formatted(
                  release.getVersionName(),
                  release.getLength(),
                  HexFormat.of().formatHex(release.getCertificateHash())));
    }
    for (RelayEntry relay : next.relays()) {
      RelayEntry old = previousEntries.get(relay.name());
      if (old == null) {
        lines.add("Added " + relay.name() + " in zone " + next.findZone(relay) + ".");
      } else {
        describeRelay(old, relay, lines);
      }
    }
    Set<String> keptNames =
        previousEntries.values().stream().map(RelayEntry::name).collect(Collectors.toSet());
    previous.relays().stream()
        .filter(old -> !keptNames.contains(old.name()))
        .forEach(old -> lines.add("Removed " + old.name() + "."));
    // After a merge of two copies, one name can have several holders.
    Set<String> courierLines = new LinkedHashSet<>();
    previous.couriers().forEach(old -> describeCourier(old, courierLines));
    lines.addAll(courierLines);
    next.couriers().stream()
        .filter(courier -> previous.findCourier(courier.name()).isEmpty())
        .forEach(courier -> lines.add("Added the courier " + courier.name() + "."));
    previous.network().getGatewayKeys().hubs().stream()
        .filter(hub -> next.findHub(hub.name()).isEmpty())
        .forEach(hub -> lines.add("Removed the hub " + hub.name() + "."));
    for (OfficeEntry office : next.network().getOfficeKeys().offices()) {
      OfficeEntry old = previous.network().getOfficeKeys().find(office.publicKey());
      if (old == null
          || old.isRevoked() != office.isRevoked()
          || old.theftSeconds() != office.theftSeconds()
          || !old.name().equals(office.name())) {
        lines.add(
            (office.isRevoked() ? "Removed" : "Added") + " the office " + office.name() + ".");
      }
    }
    if (movesOffice()) {
      lines.add("Your node moves to " + next.office() + "; --office names another village.");
    }
    return lines;
  }

  private @Nullable AppRelease findNewRelease() {
    AppRelease before = previous.network().getAppRelease();
    AppRelease after = next.network().getAppRelease();
    return before != null && after != null && before.getId() == after.getId() ? null : after;
  }

  private void describeCourier(Courier old, Set<String> lines) {
    Courier courier =
        next.couriers().stream()
            .filter(each -> each.holderNumber() == old.holderNumber())
            .findFirst()
            .or(() -> next.findCourier(old.name()))
            .orElse(null);
    if (courier == null) {
      lines.add("Removed the courier " + old.name() + ".");
    } else if (!courier.equals(old)) {
      String role = old.gateway() && !courier.gateway() ? "no longer a gateway, " : "";
      lines.add(old.name() + ": " + role + "route " + NameList.formatNames(courier.stops()) + ".");
    }
  }

  /** Returns whether the operator's node must move to the office's position. */
  private boolean movesOffice() {
    return officeChosen || !previous.getOfficePosition().equals(next.getOfficePosition());
  }

  private void describeRelay(RelayEntry old, RelayEntry relay, List<String> lines) {
    List<String> details = new ArrayList<>();
    if (!old.name().equals(relay.name())) {
      details.add("renamed from " + old.name());
    }
    if (!previous.getPosition(old).equals(next.getPosition(relay))) {
      details.add("new position");
    }
    if (old.row().workers() != relay.row().workers()) {
      details.add("workers from " + old.row().workers() + " to " + relay.row().workers());
    }
    if (!old.row().adjoining().equals(relay.row().adjoining())) {
      details.add("routes from " + old.row().adjoining() + " to " + relay.row().adjoining());
    }
    if (changesZone(relay)) {
      details.add("zone from " + previous.findZone(old) + " to " + next.findZone(relay));
    }
    if (!details.isEmpty()) {
      lines.add(relay.name() + ": " + String.join(", ", details) + ".");
    }
  }

  private boolean changesZone(RelayEntry relay) {
    RelayEntry old = previousEntries.get(relay.name());
    return old != null && previous.findZone(old) != next.findZone(relay);
  }

  /** Returns whether phones at the relay's next position derive other block keys than before. */
  private boolean changesSiteId(RelayEntry relay) {
    Position position = next.getPosition(relay);
    ZoneMap before = previous.network().getZoneMap();
    // The phones of a network with one zone use the ID 0, which every phone also tries.
    return before.getZoneCount() > 1
        && before.findStableSiteId(position)
            != next.network().getZoneMap().findStableSiteId(position);
  }

  /** Returns what the update can cost, for which the operator must confirm it; usually nothing. */
  public List<String> listRisks() {
    NetworkFile before = previous.network();
    NetworkFile after = next.network();
    List<String> risks = new ArrayList<>();
    long movedCount = next.relays().stream().filter(this::changesZone).count();
    if (movedCount > 0) {
      risks.add(
          String.format(
              "%s zones become %s, and %s relays change zone: messages on their way there may expire",
              before.getZoneMap().getActiveZoneCount(),
              after.getZoneMap().getActiveZoneCount(),
              movedCount));
    }
    AppRelease release = findNewRelease();
    AppRelease oldRelease = before.getAppRelease();
    if (release != null && oldRelease != null && !release.hasSameCertificate(oldRelease)) {
      risks.add(
          "the APK has another signing key than release %s, so no phone that runs that will install it"
              .formatted(oldRelease.getVersionName()));
    }
    if (before.getDesign() != after.getDesign()) {
      risks.add("the design becomes " + after.getDesign().name().toLowerCase(Locale.ROOT));
    }
    if (before.areKeysDerived() != after.areKeysDerived()) {
      risks.add(
          after.areKeysDerived()
              ? "relays can then learn who writes to whom, and follow workers"
              : "a phone then carries nothing without an enrollment code, and gets no update"
                  + " without one that release 0.4.0 or later has issued");
    }
    addRowRisks(risks);
    risks.addAll(mergeRisks);
    return risks;
  }

  private void addRowRisks(List<String> risks) {
    Set<String> nameKeys =
        next.relays().stream()
            .map(relay -> RelayRow.toNameKey(relay.name()))
            .collect(Collectors.toSet());
    for (RelayEntry relay : next.relays()) {
      RelayEntry old = previousEntries.get(relay.name());
      if (old != null
          && !RelayRow.isSameName(old.name(), relay.name())
          && nameKeys.contains(RelayRow.toNameKey(old.name()))) {
        risks.add(
            "the phones and the relay of %1$s now belong to %2$s, and %1$s is another village"
                .formatted(old.name(), relay.name()));
      }
      if (old != null && relay.hasProvision() && !changesZone(relay) && changesSiteId(relay)) {
        risks.add(
            ("the new position of %s was nearer to another village: if its relay already stands"
                    + " there, the messages that it holds may expire")
                .formatted(relay.name()));
      }
    }
    for (String name : misplacedNames) {
      risks.add(
          ("the certificate of the relay of %1$s has a position in another zone, so this revokes it;"
                  + " run 'relay provision %1$s', and install the relay again")
              .formatted(name));
    }
  }

  public boolean rotatesKeys() {
    return next.network().getKeySchedule().getNewestNumber()
        > previous.network().getKeySchedule().getNewestNumber();
  }

  /** Returns the start of the newest key generation. The file must have one. */
  public Instant getKeySwitchTime() {
    List<KeyGeneration> generations = next.network().getKeySchedule().generations();
    return Instant.ofEpochSecond(generations.get(generations.size() - 1).startSeconds());
  }
}
