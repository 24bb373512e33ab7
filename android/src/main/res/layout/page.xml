<?xml version="1.0" encoding="utf-8"?>
<!-- A WebView ignores its own padding, so this frame takes the insets of the bars and the keyboard. -->
<FrameLayout xmlns:android="http://schemas.android.com/apk/res/android"
    android:id="@+id/page_frame"
    android:layout_width="match_parent"
    android:layout_height="match_parent"
    android:fitsSystemWindows="true"/>
