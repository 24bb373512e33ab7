<?xml version="1.0" encoding="utf-8"?>
<!-- Model-translated from values/strings.xml. No speaker has reviewed it. -->
<resources>
  <string name="language_tag">ne</string>
  <string name="translation_notice">यो नेपाली पाठ एआई मोडेलले अनुवाद गरेको हो। नेपाली बोल्ने व्यक्तिले जाँचेको छैन।</string>
  <string name="allow">अनुमति दिनुहोस्</string>
  <string name="cancel">रद्द गर्नुहोस्</string>
  <string name="done">भयो</string>
  <string name="please_wait">कृपया पर्खनुहोस्…</string>
  <string name="try_again">फेरि प्रयास गर्नुहोस्</string>
  <string name="screen_missing">यो फोनले त्यो स्क्रिन खोल्न सक्दैन।</string>

  <string name="welcome_text">सिग्नल नभएको ठाउँमा छोटा सन्देश पठाउनुहोस्। अरू फोनले ती बोकेर लैजान्छन्, तर तपाईंको सम्पर्कले मात्र पढ्न सक्नुहुन्छ।</string>
  <string name="join_title">आफ्नो गाउँमा जोडिनुहोस्</string>
  <string name="join_text">सहकर्मीलाई मेनु, दर्ता, “सहकर्मीलाई दर्ता गर्नुहोस्” खोल्न भन्नुहोस्। उहाँको कोड स्क्यान गर्नुहोस् र फोनमा दर्ता भयो भन्ने नदेखिएसम्म सँगै बस्नुहोस्।</string>
  <string name="scan_code">सहकर्मीको कोड स्क्यान गर्नुहोस्</string>
  <string name="open_code_file">संस्थाको कोड फाइल खोल्नुहोस्</string>
  <string name="code_invalid">यो फोनका लागि पूरा दर्ता कोड होइन। फेरि स्क्यान गर्नुहोस्, वा नयाँ माग्नुहोस्।</string>
  <string name="code_expired">यो कोड एक घण्टाभन्दा पुरानो भयो। फोनको मिति र समय जाँचेर नयाँ माग्नुहोस्।</string>
  <string name="setup_failed">फोनले डाटा पढ्न वा सुरक्षित गर्न सकेन। केही ठाउँ खाली गरेर फेरि प्रयास गर्नुहोस्।</string>
  <string name="enrolled">यो फोन दर्ता भयो। अब कोड फाइल मेटाउनुहोस्।</string>
  <string name="restore_title">ब्याकअपबाट फर्काउनुहोस्</string>
  <string name="restore_text">ब्याकअपको पासवर्ड लेख्नुहोस्। पुरानो फोनमा Driftpost फेरि कहिल्यै नचलाउनुहोस्।</string>
  <string name="passphrase">पासवर्ड</string>
  <string name="restore">फर्काउनुहोस्</string>
  <string name="passphrase_wrong">पासवर्ड मिलेन, वा फाइल बिग्रिएको छ।</string>
  <string name="backup_not_saved">ब्याकअप सेभ भएन। फेरि सेभ गर्नुहोस्।</string>
  <string name="backup_too_large">त्यो ब्याकअप यो फोनको मेमोरीका लागि धेरै ठूलो छ। अर्को फोन वा कम्प्युटरमा फर्काउनुहोस्।</string>
  <string name="backup_of_relay">त्यो ब्याकअप फोनको होइन, रिलेको हो।</string>
  <string name="backup_invalid">त्यो फाइल Driftpost को ब्याकअप होइन।</string>

  <string name="scan_title">कोड स्क्यान गर्नुहोस्</string>
  <string name="scan_text">क्यामेरालाई अर्को फोनको कोडतिर देखाउनुहोस्।</string>
  <string name="camera_reason">कोड पढ्न Driftpost लाई क्यामेरा चाहिन्छ। यसले कुनै फोटो राख्दैन।</string>
  <string name="camera_failed">क्यामेरा खुलेन। क्यामेरा चलाइरहेका अरू एप बन्द गरेर फेरि प्रयास गर्नुहोस्।</string>

  <string name="permissions_title">अनुमति र ब्याट्री</string>
  <string name="requirement_met">✓ तयार</string>
  <string name="requirements_missing">“अनुमति र ब्याट्री” मा केही बाँकी छ, त्यसैले सन्देश नजान सक्छन्।</string>
  <string name="open_setting">सेटिङ खोल्नुहोस्</string>
  <string name="nearby_title">नजिकका उपकरण</string>
  <string name="nearby_reason">नजिकका फोन र रिलेसँग सन्देश साटासाट गर्न।</string>
  <string name="bluetooth_title">ब्लुटुथ खुला</string>
  <string name="bluetooth_reason">सन्देश ब्लुटुथबाट जान्छन्। यसलाई खुला राख्नुहोस् र नचिनेको पेयरिङ अनुरोध अस्वीकार गर्नुहोस्।</string>
  <string name="location_title">सटीक लोकेसन</string>
  <string name="location_reason">तपाईं कुन क्षेत्रमा हुनुहुन्छ र कुन सन्देश बोक्ने भनेर थाहा पाउन। तपाईंको स्थान यही फोनमा रहन्छ। अलार्म पठाउँदा मात्र यो सँगै जान्छ।</string>
  <string name="background_title">लोकेसन सधैँ</string>
  <string name="background_reason">फोन पुनः सुरु भएपछि पनि काम गरिरहन। “सधैँ अनुमति दिनुहोस्” रोज्नुहोस्।</string>
  <string name="gps_title">लोकेसन खुला</string>
  <string name="gps_reason">तपाईं हिँडेपछि मात्र Driftpost ले भू-उपग्रह प्रयोग गर्छ। Android 10 र 11 मा स्थानबिना अरू फोन पनि भेट्दैन।</string>
  <string name="notifications_title">सूचना</string>
  <string name="notifications_reason">सन्देश आएको जानकारी दिन। तपाईंले नरोजेसम्म नाम वा पाठ देखिँदैन।</string>
  <string name="battery_title">स्क्रिन बन्द हुँदा पनि चल्ने</string>
  <string name="battery_reason">नत्र खल्तीमा हुँदा Android ले Driftpost रोक्छ: बाटोमा भेटिने मानिस छुट्छन्, र केही फोनलाई पछ्याउन सजिलो हुन्छ।</string>
  <string name="alarm_sound_title">अलार्मको आवाज</string>
  <string name="alarm_sound_reason">सहकर्मीको अलार्म सुन्नका लागि। अलार्मको आवाज बढाउनुहोस्, र “बाधा नपुर्‍याउनुहोस्” मा अलार्मलाई अनुमति दिनुहोस्।</string>
  <string name="saver_title">ब्याट्री सेभर बन्द</string>
  <string name="saver_reason">ब्याट्री सेभरले खल्तीमा हुँदा स्थान बन्द गर्छ, त्यसैले यात्रामा फोनले सन्देश बोक्न छोड्छ।</string>
  <string name="vendor_title">Driftpost अझै रोकिएमा</string>
  <string name="vendor_text">धेरै फोनमा अर्को ब्याट्री सेभर पनि हुन्छ। एपको सेटिङमा Battery लाई “Unrestricted” राख्नुहोस्, र “Autostart” वा “Run in background” देखिए खोल्नुहोस्।</string>
  <string name="open_app_settings">एपको सेटिङ खोल्नुहोस्</string>
  <string name="device_name_title">तपाईंको फोनको नाम</string>
  <string name="device_name_text">नजिकको जोसुकैले फोनको ब्लुटुथ नामबाट तपाईंलाई पछ्याउन सक्छ, त्यसैले Driftpost ले यसलाई “Android” बनाउँछ। नभए आफैं बदल्नुहोस्।</string>
  <string name="no_bluetooth_title">यो फोनलाई रिलेको वाइफाइ चाहिन्छ</string>
  <string name="no_bluetooth_text">यसले ब्लुटुथबाट सन्देश पठाउन सक्दैन, त्यसका लागि Android 10 चाहिन्छ। दर्ता हुन, पठाउन र पाउन रिलेको वाइफाइ मा मात्र सकिन्छ।</string>

  <string name="settings_title">फोनको सेटिङ</string>
  <string name="lock_title">Driftpost लक गर्नुहोस्</string>
  <string name="lock_text">३० सेकेन्डपछि फर्कंदा फोनको पिन, प्याटर्न वा पासवर्ड माग्छ। सन्देश आइरहन्छन्।</string>
  <string name="lock_unavailable">पहिले Android को सेटिङमा स्क्रिन लक राख्नुहोस्।</string>
  <string name="preview_title">सूचनामा पाठ</string>
  <string name="preview_text">तपाईंको स्क्रिन हेर्ने जोसुकैले पठाउनेको नाम र सन्देश देख्छ। Driftpost मा लक राखेको बेला यो लागू हुँदैन।</string>
  <string name="gateway_title">यो गाउँको गेटवे बन्नुहोस्</string>
  <string name="gateway_text">इन्टरनेट भएका बेला यो फोनले अरूका इन्क्रिप्ट गरिएका सन्देश टाढाका गाउँमा पठाउँछ र त्यहाँबाट ल्याउँछ। यसले तपाईंको डाटा र ब्याट्री खर्च गर्छ। तपाईंको संस्थाको सर्भर र मोबाइल नेटवर्कले फोनको इन्टरनेट ठेगाना, र यसले कहिले कति पठाउँछ भन्ने देख्छन्। अरू गेटवेले कुन इन्क्रिप्ट गरिएका सन्देश यो फोनबाट आए भन्ने देख्छन्।</string>
  <string name="gateway_cap">दिनमा बढीमा %d MB</string>
  <string name="wifi_title">रिलेको वाइफाइ प्रयोग गर्नुहोस्</string>
  <string name="wifi_text">त्यसपछि रिलेहरूले यो फोन चिनेर गाउँगाउँमा पछ्याउन सक्छन्।</string>
  <string name="wifi_failed">Android ले “Driftpost” नेटवर्क बदलेन। वाइफाइ सेटिङमा गएर यसमा जोडिनुहोस् वा यसलाई हटाउनुहोस्।</string>
  <string name="share_app">यो एप नजिकको फोनमा पठाउनुहोस्</string>
  <string name="share_zip">ZIP फाइलका रूपमा ब्लुटुथबाट पठाउनुहोस्</string>
  <string name="share_zip_text">धेरै फोनले ब्लुटुथबाट एप ZIP फाइलमा मात्र लिन्छन्। अर्को फोनमा यसलाई “Files” ले खोल्नुहोस्।</string>

  <string name="locked_title">Driftpost लक छ</string>
  <string name="locked_text">फोनको पिन, प्याटर्न वा पासवर्ड प्रयोग गर्नुहोस्।</string>
  <string name="unlock">खोल्नुहोस्</string>
  <string name="wipe_open">सबै मेटाउनुहोस्</string>
  <string name="wipe_hint">हतारमा होम स्क्रिनको Driftpost आइकन थिचिराखेर “सबै मेटाउनुहोस्” रोज्नुहोस्।</string>
  <string name="wipe_title">सबै मेटाउने?</string>
  <string name="wipe_text">यसले यो फोनका सबै सन्देश, सम्पर्क र कुञ्जी मेटाउँछ र Driftpost बन्द गर्छ। यो फिर्ता गर्न सकिँदैन। ब्याकअप फाइल मेटिँदैनन्।</string>
  <string name="wipe_confirm">अहिले मेटाउनुहोस्</string>

  <string name="store_failed">Driftpost ले आफ्नो डाटा खोल्न सकेन। केही ठाउँ खाली गर्नुहोस्, फोन पुनः सुरु गर्नुहोस् र फेरि प्रयास गर्नुहोस्। नभए सबै मेटाएर ब्याकअपबाट फर्काउनुहोस्।</string>
  <string name="webview_outdated">सन्देश देखाउन Driftpost लाई नयाँ “Android System WebView” वा “Chrome” चाहिन्छ। इन्टरनेट भएको ठाउँमा त्यो एप अपडेट गर्नुहोस्।</string>
  <string name="page_stopped">मेमोरी खाली गर्न Android ले यो स्क्रिन बन्द गर्‍यो। तपाईंका सन्देश सुरक्षित छन्।</string>

  <string name="service_channel">पृष्ठभूमिमा चलिरहेको</string>
  <string name="service_running">सन्देश साट्न तयार</string>
  <string name="service_stopped">Driftpost रोकियो। सुरु गर्न थिच्नुहोस्।</string>
  <string name="messages_channel">नयाँ सन्देश</string>
  <string name="new_message">नयाँ सन्देश</string>
  <string name="alarms_channel">अलार्म</string>
  <string name="alarm_received">अलार्म! कसलाई मद्दत चाहियो, हेर्न थिच्नुहोस्।</string>
  <string name="alarm_acknowledged">कसैले तपाईंको अलार्म पुष्टि गर्नुभयो</string>
  <string name="alarm_recipient_unreachable">तपाईंको अलार्म सबैकहाँ नपुग्न सक्छ</string>
  <string name="update_ready">Driftpost को नयाँ संस्करण तयार छ</string>
</resources>
