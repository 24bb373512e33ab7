<?xml version="1.0" encoding="utf-8"?>
<!-- The chat page's colors. -->
<resources>
  <bool name="light">true</bool>
  <color name="launcher">#0b6b4f</color>
  <color name="page">#ffffff</color>
  <color name="panel">#e3e8e6</color>
  <color name="text">#18211e</color>
  <color name="muted">#56615c</color>
  <color name="accent">#0b6b4f</color>
  <color name="danger">#b3261e</color>
  <style name="PlatformTheme" parent="android:Theme.Material.Light.NoActionBar"/>
</resources>
