package org.driftpost.operator.directory;

import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.driftpost.core.network.KeyHolder;

/**
 * A revocation that the operator has ordered by name. It also applies to a replacement of which an
 * old copy did not know.
 *
 * @param id random, since two copies can each revoke the same holder number
 * @param kind COURIER also for a hub or an office, since the three share one namespace
 * @param villageHolders the numbers of a village's revoked codes whose phones may get a key grant
 */
record Revocation(int id, KeyHolder.Kind kind, String name, List<Integer> villageHolders) {
  static Revocation create(KeyHolder.Kind kind, String name) {
    return new Revocation(new SecureRandom().nextInt(), kind, name, List.of());
  }

  Revocation withVillageHolders(List<Integer> numbers) {
    return new Revocation(id, kind, name, numbers);
  }

  /** Follows the renaming of a village, if this revokes its code or its relay. */
  Revocation renameVillage(Map<String, String> newNames) {
    return kind == KeyHolder.Kind.COURIER
        ? this
        : new Revocation(id, kind, newNames.getOrDefault(name, name), villageHolders);
  }
}
