package org.driftpost.core.network;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.Position;

/**
 * The IDs from which the sites' block keys derive. An ID is the hash of the position that the site
 * had in its first file. An update may round that position differently, and keeps the ID.
 */
final class SiteIds {
  static final SiteIds EMPTY = new SiteIds();

  /** Only the IDs that differ from the hash of the site's position. */
  private final Map<Position, Integer> inheritedIds = new HashMap<>();

  private SiteIds() {}

  /** Returns the IDs of {@code sites}, the rounded positions of {@code relays}, after an update. */
  static SiteIds inheritIds(ZoneMap previous, List<RelaySite> relays, List<Position> sites) {
    Map<String, Position> previousSitesByName = new HashMap<>();
    previous.getVillages().forEach(each -> previousSitesByName.put(each.name(), each.position()));
    SiteIds ids = new SiteIds();
    for (int i = 0; i < relays.size(); i++) {
      RelaySite relay = relays.get(i);
      Position previousSite = previousSitesByName.get(relay.name());
      Position nearestSite = previous.findSitePosition(relay.position());
      boolean unmoved = previousSite != null && SiteGrid.canRoundTo(relay.position(), previousSite);
      if (!unmoved && SiteGrid.canRoundTo(relay.position(), nearestSite)) {
        // The village may have been renamed, also to another village's previous name.
        previousSite = nearestSite;
      }
      int positionId = hashPosition(sites.get(i));
      int id = previousSite == null ? positionId : previous.findStableSiteId(previousSite);
      if (id != positionId) {
        ids.inheritedIds.putIfAbsent(sites.get(i), id);
      }
    }
    return ids;
  }

  static int hashPosition(Position site) {
    byte[] encoded = new FieldWriter().writePosition(site).toByteArray();
    return (int) (Sha256.hash64(encoded, 0, encoded.length) >>> 33);
  }

  int getId(Position site) {
    return inheritedIds.getOrDefault(site, hashPosition(site));
  }

  /** {@code sites} are in the order of the file. */
  FieldWriter encode(List<Position> sites) {
    FieldWriter writer = new FieldWriter();
    for (int index = 0; index < sites.size(); index++) {
      Integer id = inheritedIds.get(sites.get(index));
      if (id != null) {
        writer.writeUnsigned(index).writeUnsigned(id);
      }
    }
    return writer;
  }

  static SiteIds decode(FieldReader reader, List<Position> sites) {
    SiteIds ids = new SiteIds();
    while (reader.hasRemaining()) {
      Position site = sites.get(reader.readUnsigned("site index", sites.size() - 1));
      ids.inheritedIds.put(site, reader.readUnsigned("site ID", Integer.MAX_VALUE));
    }
    return ids;
  }
}
