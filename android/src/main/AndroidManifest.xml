<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="org.driftpost.android">
  <uses-sdk android:minSdkVersion="26" android:targetSdkVersion="35"/>

  <!-- Some vendors' Android 12 still checks the two old Bluetooth permissions. -->
  <uses-permission android:name="android.permission.BLUETOOTH" android:maxSdkVersion="32"/>
  <uses-permission android:name="android.permission.BLUETOOTH_ADMIN" android:maxSdkVersion="32"/>
  <uses-permission android:name="android.permission.BLUETOOTH_SCAN" android:usesPermissionFlags="neverForLocation"/>
  <uses-permission android:name="android.permission.BLUETOOTH_ADVERTISE"/>
  <uses-permission android:name="android.permission.BLUETOOTH_CONNECT"/>

  <!-- Android requires INTERNET for any socket. They are UDP on a relay's Wi-Fi, and a gateway's TCP. -->
  <uses-permission android:name="android.permission.INTERNET"/>
  <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE"/>
  <uses-permission android:name="android.permission.ACCESS_WIFI_STATE"/>
  <uses-permission android:name="android.permission.CHANGE_WIFI_STATE"/>
  <uses-permission android:name="android.permission.CHANGE_WIFI_MULTICAST_STATE"/>

  <uses-permission android:name="android.permission.ACCESS_COARSE_LOCATION"/>
  <uses-permission android:name="android.permission.ACCESS_FINE_LOCATION"/>
  <uses-permission android:name="android.permission.ACCESS_BACKGROUND_LOCATION"/>
  <uses-permission android:name="android.permission.CAMERA"/>
  <uses-permission android:name="android.permission.POST_NOTIFICATIONS"/>

  <uses-permission android:name="android.permission.FOREGROUND_SERVICE"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE_CONNECTED_DEVICE"/>
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE_LOCATION"/>
  <uses-permission android:name="android.permission.RECEIVE_BOOT_COMPLETED"/>
  <uses-permission android:name="android.permission.REQUEST_IGNORE_BATTERY_OPTIMIZATIONS"/>
  <uses-permission android:name="android.permission.REQUEST_INSTALL_PACKAGES"/>
  <uses-permission android:name="android.permission.VIBRATE"/>
  <uses-permission android:name="android.permission.WAKE_LOCK"/>

  <application
      android:name=".DriftpostApplication"
      android:allowBackup="false"
      android:dataExtractionRules="@xml/data_extraction_rules"
      android:icon="@mipmap/launcher"
      android:label="@string/app_name"
      android:largeHeap="true"
      android:theme="@style/AppTheme">
    <meta-data android:name="android.webkit.WebView.EnableSafeBrowsing" android:value="false"/>
    <meta-data android:name="android.webkit.WebView.MetricsOptOut" android:value="true"/>

    <activity
        android:name=".ui.ChatActivity"
        android:configChanges="keyboard|keyboardHidden|orientation|screenLayout|screenSize|smallestScreenSize"
        android:exported="true"
        android:windowSoftInputMode="adjustResize">
      <intent-filter>
        <action android:name="android.intent.action.MAIN"/>
        <category android:name="android.intent.category.LAUNCHER"/>
      </intent-filter>
      <meta-data android:name="android.app.shortcuts" android:resource="@xml/shortcuts"/>
    </activity>
    <activity
        android:name=".ui.SetupActivity"
        android:configChanges="keyboard|keyboardHidden|orientation|screenLayout|screenSize|smallestScreenSize"
        android:windowSoftInputMode="adjustResize"/>
    <activity android:name=".ui.ScanActivity" android:screenOrientation="portrait"/>
    <activity android:name=".ui.PermissionsActivity"/>
    <activity android:name=".ui.SettingsActivity"/>
    <activity android:name=".ui.LockActivity"/>
    <activity android:name=".ui.WipeActivity"/>

    <service
        android:name=".background.NodeService"
        android:foregroundServiceType="connectedDevice|location"/>
    <receiver android:name=".background.BootReceiver" android:exported="false">
      <intent-filter>
        <action android:name="android.intent.action.BOOT_COMPLETED"/>
        <action android:name="android.intent.action.MY_PACKAGE_REPLACED"/>
      </intent-filter>
    </receiver>
    <provider
        android:name=".ApkProvider"
        android:authorities="org.driftpost.android.apk"
        android:exported="false"
        android:grantUriPermissions="true"/>
  </application>
</manifest>
