package org.driftpost.core.model;

/** The kind of device. */
public enum Role {
  PHONE,
  RELAY
}
