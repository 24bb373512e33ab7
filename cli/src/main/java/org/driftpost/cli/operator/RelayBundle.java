package org.driftpost.cli.operator;

/** Everything that one box needs, as a JSON file. The file and the credential are in Base64. */
record RelayBundle(
    int version, String name, String networkFile, String credential, String invitation) {
  static final int VERSION = 1;
}
