<?xml version="1.0" encoding="utf-8"?>
<vector xmlns:android="http://schemas.android.com/apk/res/android"
    android:width="24dp"
    android:height="24dp"
    android:viewportWidth="24"
    android:viewportHeight="24">
  <path
      android:pathData="M3,6 H21 V18 H3 Z M3,6 L12,13 L21,6"
      android:strokeColor="#fff"
      android:strokeLineJoin="round"
      android:strokeWidth="2"/>
</vector>
