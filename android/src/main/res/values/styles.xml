<?xml version="1.0" encoding="utf-8"?>
<resources>
  <style name="AppTheme" parent="PlatformTheme">
    <item name="android:colorAccent">@color/accent</item>
    <item name="android:statusBarColor">@color/page</item>
    <item name="android:windowBackground">@color/page</item>
    <item name="android:windowLightStatusBar">@bool/light</item>
  </style>

  <style name="Paragraph">
    <item name="android:paddingBottom">10dp</item>
    <item name="android:textColor">@color/muted</item>
    <item name="android:textSize">16sp</item>
  </style>
  <style name="Error" parent="Paragraph">
    <item name="android:accessibilityLiveRegion">polite</item>
    <item name="android:textColor">@color/danger</item>
  </style>
  <style name="Confirmation" parent="Paragraph">
    <item name="android:paddingBottom">0dp</item>
    <item name="android:textColor">@color/accent</item>
    <item name="android:textStyle">bold</item>
  </style>
  <style name="Heading">
    <item name="android:paddingBottom">4dp</item>
    <item name="android:paddingTop">14dp</item>
    <item name="android:textColor">@color/text</item>
    <item name="android:textSize">18sp</item>
    <item name="android:textStyle">bold</item>
  </style>
  <style name="Title" parent="Heading">
    <item name="android:paddingBottom">10dp</item>
    <item name="android:paddingTop">0dp</item>
    <item name="android:textSize">26sp</item>
  </style>

  <style name="SecondaryButton" parent="android:Widget.Material.Button">
    <item name="android:backgroundTint">@color/panel</item>
    <item name="android:minHeight">60dp</item>
    <item name="android:stateListAnimator">@null</item>
    <item name="android:textAllCaps">false</item>
    <item name="android:textSize">16sp</item>
  </style>
  <style name="PrimaryButton" parent="SecondaryButton">
    <item name="android:backgroundTint">@color/accent</item>
    <item name="android:textColor">@color/page</item>
  </style>
  <style name="DangerButton" parent="PrimaryButton">
    <item name="android:backgroundTint">@color/danger</item>
  </style>
  <style name="Switch" parent="android:Widget.Material.CompoundButton.Switch">
    <item name="android:minHeight">48dp</item>
    <item name="android:textSize">18sp</item>
    <item name="android:textStyle">bold</item>
  </style>
  <style name="Choice" parent="android:Widget.Material.CompoundButton.RadioButton">
    <item name="android:minHeight">48dp</item>
    <item name="android:paddingEnd">12dp</item>
    <item name="android:textSize">16sp</item>
  </style>
</resources>
