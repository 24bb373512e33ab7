<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="app_name" translatable="false">Driftpost</string>
  <string name="language_tag">en</string>
  <string name="translation_notice"></string>
  <string name="allow">Allow</string>
  <string name="cancel">Cancel</string>
  <string name="done">Done</string>
  <string name="please_wait">Please wait…</string>
  <string name="try_again">Try again</string>
  <string name="screen_missing">This phone cannot open that screen.</string>

  <string name="welcome_text">Send short messages where there is no signal. Other phones carry them, and only your contact can read them.</string>
  <string name="join_title">Join your village</string>
  <string name="join_text">Ask a colleague to open Menu, Enrollment, Enroll a colleague. Scan their code, and stay together until your phone says that it is enrolled.</string>
  <string name="scan_code">Scan a colleague\'s code</string>
  <string name="open_code_file">Open your organization\'s code file</string>
  <string name="code_invalid">That is not a whole enrollment code for a phone. Scan it again, or ask for a new one.</string>
  <string name="code_expired">This code is more than an hour old. Check the phone\'s date and time, and ask for a new one.</string>
  <string name="setup_failed">The phone could not read or save the data. Free some storage space, and try again.</string>
  <string name="enrolled">This phone is enrolled. Now delete the code file.</string>
  <string name="restore_title">Restore a backup</string>
  <string name="restore_text">Enter the password of the backup. Never use Driftpost on the old phone again.</string>
  <string name="passphrase">Password</string>
  <string name="restore">Restore</string>
  <string name="passphrase_wrong">The password is wrong, or the file is damaged.</string>
  <string name="backup_not_saved">The backup was not saved. Save it again.</string>
  <string name="backup_too_large">That backup is too large for the memory of this phone. Restore it on another phone or a computer.</string>
  <string name="backup_of_relay">That backup is of a relay, not of a phone.</string>
  <string name="backup_invalid">That file is not a Driftpost backup.</string>

  <string name="scan_title">Scan a code</string>
  <string name="scan_text">Point the camera at the code on the other phone.</string>
  <string name="camera_reason">Driftpost needs the camera to read the code. It saves no picture.</string>
  <string name="camera_failed">The camera did not start. Close other apps that use it, and try again.</string>

  <string name="permissions_title">Permissions and battery</string>
  <string name="requirement_met">✓ Ready</string>
  <string name="requirements_missing">Something is missing under “Permissions and battery”, so messages may not travel.</string>
  <string name="open_setting">Open the setting</string>
  <string name="nearby_title">Nearby devices</string>
  <string name="nearby_reason">To pass messages to phones and relays near you.</string>
  <string name="bluetooth_title">Bluetooth on</string>
  <string name="bluetooth_reason">Messages travel by Bluetooth. Leave it on, and refuse pairing requests that you do not expect.</string>
  <string name="location_title">Precise location</string>
  <string name="location_reason">To know which area you are in, and so which messages to carry. Your position stays on this phone, unless you raise an alarm.</string>
  <string name="background_title">Location all the time</string>
  <string name="background_reason">To keep working after the phone restarts. Choose “Allow all the time”.</string>
  <string name="gps_title">Location on</string>
  <string name="gps_reason">Driftpost uses the satellites only after you have moved. On Android 10 and 11, it also cannot find other phones without location.</string>
  <string name="notifications_title">Notifications</string>
  <string name="notifications_reason">To tell you that a message has come. They show no name or text unless you choose so.</string>
  <string name="battery_title">Run with the screen off</string>
  <string name="battery_reason">Otherwise Android pauses Driftpost in your pocket: you miss the people you pass, and some phones are easier to follow.</string>
  <string name="alarm_sound_title">Alarm volume</string>
  <string name="alarm_sound_reason">So that you hear a colleague’s alarm. Turn the alarm volume up, and let alarms through Do Not Disturb.</string>
  <string name="saver_title">Battery Saver off</string>
  <string name="saver_reason">Battery Saver turns location off in your pocket, so the phone stops carrying messages when you travel.</string>
  <string name="vendor_title">If Driftpost still stops</string>
  <string name="vendor_text">Many phones have a second battery saver. In the app\'s settings, set Battery to “Unrestricted”, and switch on “Autostart” or “Run in background” if you see them.</string>
  <string name="open_app_settings">Open the app\'s settings</string>
  <string name="device_name_title">Your phone\'s name</string>
  <string name="device_name_text">Anyone nearby could follow you by your phone\'s Bluetooth name, so Driftpost changes it to “Android”. If that fails, change it yourself.</string>
  <string name="no_bluetooth_title">This phone needs a relay\'s Wi-Fi</string>
  <string name="no_bluetooth_text">It cannot pass messages by Bluetooth, which needs Android 10. It enrolls, sends and receives only on a relay\'s Wi-Fi.</string>

  <string name="settings_title">Phone settings</string>
  <string name="lock_title">Lock Driftpost</string>
  <string name="lock_text">Asks for the phone\'s PIN, pattern or password when you come back after 30 seconds. Messages still arrive.</string>
  <string name="lock_unavailable">First set a screen lock in Android\'s settings.</string>
  <string name="preview_title">Text in notifications</string>
  <string name="preview_text">Shows the sender and the message to anyone who sees your screen. It has no effect while Driftpost has a lock.</string>
  <string name="gateway_title">Be this village\'s gateway</string>
  <string name="gateway_text">While it has internet, this phone passes other people\'s encrypted messages to and from distant villages. That uses your data and battery. Your organization\'s server and your mobile network see the phone\'s internet address, and when and how much it sends. The other gateways see which encrypted messages come from it.</string>
  <string name="gateway_cap">Up to %d MB a day</string>
  <string name="wifi_title">Use relays\' Wi-Fi</string>
  <string name="wifi_text">Relays can then recognize this phone and follow it from village to village.</string>
  <string name="wifi_failed">Android did not change the network “Driftpost”. Join it or forget it in the Wi-Fi settings.</string>
  <string name="share_app">Send this app to a nearby phone</string>
  <string name="share_zip">Send it by Bluetooth, as a ZIP file</string>
  <string name="share_zip_text">Most phones accept the app by Bluetooth only in a ZIP file. Open it with “Files” on the other phone.</string>

  <string name="locked_title">Driftpost is locked</string>
  <string name="locked_text">Use the phone\'s PIN, pattern or password.</string>
  <string name="unlock">Unlock</string>
  <string name="wipe_open">Erase everything</string>
  <string name="wipe_hint">In a hurry, hold the Driftpost icon on the home screen and choose “Erase everything”.</string>
  <string name="wipe_title">Erase everything?</string>
  <string name="wipe_text">This erases all messages, contacts and keys from this phone, and closes Driftpost. It cannot be undone. Backup files are not erased.</string>
  <string name="wipe_confirm">Erase now</string>

  <string name="store_failed">Driftpost cannot open its data. Free some storage space, restart the phone, and try again. If that fails, erase everything and restore a backup.</string>
  <string name="webview_outdated">To show messages, Driftpost needs a newer “Android System WebView” or “Chrome”. Update that app where you have internet.</string>
  <string name="page_stopped">Android closed this screen to free memory. Your messages are safe.</string>

  <string name="service_channel">Running in the background</string>
  <string name="service_running">Ready to pass messages</string>
  <string name="service_stopped">Driftpost has stopped. Tap to start it.</string>
  <string name="messages_channel">New messages</string>
  <string name="new_message">New message</string>
  <string name="alarms_channel">Alarms</string>
  <string name="alarm_received">Alarm! Tap to see who needs help.</string>
  <string name="alarm_acknowledged">Someone has acknowledged your alarm</string>
  <string name="alarm_recipient_unreachable">Your alarm may not reach everyone</string>
  <string name="update_ready">A new version of Driftpost is ready</string>
</resources>
