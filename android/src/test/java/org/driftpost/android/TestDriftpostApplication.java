package org.driftpost.android;

/** Robolectric has one application, so it stands for whichever {@link InstalledApp} is in use. */
public final class TestDriftpostApplication extends DriftpostApplication {
  AppContext selected;

  @Override
  AppContext getAppContext() {
    return selected == null ? super.getAppContext() : selected;
  }
}
