package org.driftpost.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.crypto.X25519;

/** Turns the spreadsheet that one node has exported into one collected from many. */
final class InvitationFiles {
  private static final Pattern URI = Pattern.compile("driftpost:[\\w-]+");

  private InvitationFiles() {}

  /** Gives each invitation in {@code file} a static key of its own. */
  static void separateDevices(Path file) throws IOException {
    Files.writeString(
        file, URI.matcher(Files.readString(file)).replaceAll(uri -> replaceKey(uri.group())));
  }

  private static String replaceKey(String uri) {
    Invitation invitation = Invitation.parse(uri);
    byte[] secret = invitation.secret();
    return new Invitation(
            X25519.generatePublicKey(secret),
            secret,
            invitation.zone(),
            invitation.firstEpoch(),
            invitation.networkId())
        .toUri();
  }
}
