package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.bouncycastle.util.Arrays;
import org.driftpost.core.crypto.Ed25519;

/** Prefixes each signed message with a label, so that no signature is valid for another purpose. */
enum SignaturePurpose {
  NETWORK_FILE("driftpost/network-file"),
  KEY_GRANT("driftpost/key-grant"),
  RELAY_CERTIFICATE("driftpost/relay-certificate");

  private final String label;

  SignaturePurpose(String label) {
    this.label = label;
  }

  byte[] sign(byte[] privateKey, byte[] message) {
    return Ed25519.sign(privateKey, prependLabel(message));
  }

  boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    return Ed25519.verify(publicKey, prependLabel(message), signature);
  }

  private byte[] prependLabel(byte[] message) {
    return Arrays.concatenate((label + '\0').getBytes(US_ASCII), message);
  }
}
