<?xml version="1.0" encoding="utf-8"?>
<shortcuts xmlns:android="http://schemas.android.com/apk/res/android">
  <shortcut android:shortcutId="wipe" android:icon="@mipmap/launcher" android:shortcutShortLabel="@string/wipe_open">
    <intent
        android:action="android.intent.action.VIEW"
        android:targetClass="org.driftpost.android.ui.WipeActivity"
        android:targetPackage="org.driftpost.android"/>
  </shortcut>
</shortcuts>
