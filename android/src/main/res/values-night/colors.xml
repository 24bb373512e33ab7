<?xml version="1.0" encoding="utf-8"?>
<resources>
  <bool name="light">false</bool>
  <color name="page">#121715</color>
  <color name="panel">#35403b</color>
  <color name="text">#e6ece9</color>
  <color name="muted">#a9b6b0</color>
  <color name="accent">#62d0a8</color>
  <color name="danger">#ffb4ab</color>
  <style name="PlatformTheme" parent="android:Theme.Material.NoActionBar"/>
</resources>
