<?xml version="1.0" encoding="utf-8"?>
<!-- Model-translated from values/strings.xml. No speaker has reviewed it. -->
<resources>
  <string name="language_tag">es</string>
  <string name="translation_notice">Un modelo de IA tradujo este texto. Ningún hablante lo ha revisado.</string>
  <string name="allow">Permitir</string>
  <string name="cancel">Cancelar</string>
  <string name="done">Listo</string>
  <string name="please_wait">Espere…</string>
  <string name="try_again">Reintentar</string>
  <string name="screen_missing">Este teléfono no puede abrir esa pantalla.</string>

  <string name="welcome_text">Envíe mensajes cortos donde no hay señal. Otros teléfonos los llevan y solo su contacto puede leerlos.</string>
  <string name="join_title">Únase a su pueblo</string>
  <string name="join_text">Pida a un colega que abra Menú, Inscripción, Inscribir a un colega. Escanee su código y quédense juntos hasta que su teléfono diga que está inscrito.</string>
  <string name="scan_code">Escanear el código de un colega</string>
  <string name="open_code_file">Abrir el archivo de código de su organización</string>
  <string name="code_invalid">Ese no es un código de inscripción completo para un teléfono. Escanéelo de nuevo o pida otro.</string>
  <string name="code_expired">Este código tiene más de una hora. Revise la fecha y la hora del teléfono, y pida otro.</string>
  <string name="setup_failed">El teléfono no pudo leer o guardar los datos. Libere espacio y vuelva a intentarlo.</string>
  <string name="enrolled">Este teléfono está inscrito. Ahora borre el archivo de código.</string>
  <string name="restore_title">Restaurar una copia de seguridad</string>
  <string name="restore_text">Escriba la contraseña de la copia. No vuelva a usar Driftpost en el teléfono anterior.</string>
  <string name="passphrase">Contraseña</string>
  <string name="restore">Restaurar</string>
  <string name="passphrase_wrong">La contraseña es incorrecta o el archivo está dañado.</string>
  <string name="backup_not_saved">La copia no se guardó. Guárdela de nuevo.</string>
  <string name="backup_too_large">Esa copia es demasiado grande para la memoria de este teléfono. Restáurela en otro teléfono o en una computadora.</string>
  <string name="backup_of_relay">Esa copia es de un repetidor, no de un teléfono.</string>
  <string name="backup_invalid">Ese archivo no es una copia de Driftpost.</string>

  <string name="scan_title">Escanear un código</string>
  <string name="scan_text">Apunte la cámara al código del otro teléfono.</string>
  <string name="camera_reason">Driftpost necesita la cámara para leer el código. No guarda ninguna foto.</string>
  <string name="camera_failed">La cámara no arrancó. Cierre otras aplicaciones que la usen y vuelva a intentarlo.</string>

  <string name="permissions_title">Permisos y batería</string>
  <string name="requirement_met">✓ Listo</string>
  <string name="requirements_missing">Falta algo en «Permisos y batería», así que los mensajes podrían no viajar.</string>
  <string name="open_setting">Abrir el ajuste</string>
  <string name="nearby_title">Dispositivos cercanos</string>
  <string name="nearby_reason">Para pasar mensajes a los teléfonos y repetidores cercanos.</string>
  <string name="bluetooth_title">Bluetooth activado</string>
  <string name="bluetooth_reason">Los mensajes viajan por Bluetooth. Déjelo activado y rechace las solicitudes de vinculación que no espere.</string>
  <string name="location_title">Ubicación precisa</string>
  <string name="location_reason">Para saber en qué zona está y qué mensajes llevar. Su posición se queda en este teléfono, salvo que dé la alarma.</string>
  <string name="background_title">Ubicación todo el tiempo</string>
  <string name="background_reason">Para seguir funcionando tras reiniciar el teléfono. Elija «Permitir todo el tiempo».</string>
  <string name="gps_title">Ubicación activada</string>
  <string name="gps_reason">Driftpost usa los satélites solo después de que usted se mueve. En Android 10 y 11, sin ubicación tampoco encuentra otros teléfonos.</string>
  <string name="notifications_title">Notificaciones</string>
  <string name="notifications_reason">Para avisarle de que llegó un mensaje. No muestran nombre ni texto, salvo que usted lo elija.</string>
  <string name="battery_title">Funcionar con la pantalla apagada</string>
  <string name="battery_reason">Si no, Android pausa Driftpost en su bolsillo: no encuentra a quienes pasan, y algunos teléfonos son más fáciles de seguir.</string>
  <string name="alarm_sound_title">Volumen de alarma</string>
  <string name="alarm_sound_reason">Para que oiga la alarma de un colega. Suba el volumen de alarma y permita las alarmas en No molestar.</string>
  <string name="saver_title">Ahorro de batería desactivado</string>
  <string name="saver_reason">El ahorro de batería apaga la ubicación en su bolsillo, y el teléfono deja de llevar mensajes cuando usted viaja.</string>
  <string name="vendor_title">Si Driftpost aún se detiene</string>
  <string name="vendor_text">Muchos teléfonos tienen otro ahorro de batería. En los ajustes de la aplicación, ponga Batería en «Sin restricciones» y active «Inicio automático» o «Ejecutar en segundo plano» si aparecen.</string>
  <string name="open_app_settings">Abrir los ajustes de la aplicación</string>
  <string name="device_name_title">El nombre de su teléfono</string>
  <string name="device_name_text">Cualquiera cerca podría seguirle por el nombre Bluetooth de su teléfono, así que Driftpost lo cambia a “Android”. Si no lo logra, cámbielo usted.</string>
  <string name="no_bluetooth_title">Este teléfono necesita el wifi de un repetidor</string>
  <string name="no_bluetooth_text">No puede pasar mensajes por Bluetooth, que requiere Android 10. Solo se inscribe, envía y recibe en el wifi de un repetidor.</string>

  <string name="settings_title">Ajustes del teléfono</string>
  <string name="lock_title">Bloquear Driftpost</string>
  <string name="lock_text">Pide el PIN, patrón o contraseña del teléfono cuando vuelve tras 30 segundos. Los mensajes siguen llegando.</string>
  <string name="lock_unavailable">Primero configure un bloqueo de pantalla en los ajustes de Android.</string>
  <string name="preview_title">Texto en las notificaciones</string>
  <string name="preview_text">Muestra el remitente y el mensaje a quien vea su pantalla. No tiene efecto si Driftpost tiene bloqueo.</string>
  <string name="gateway_title">Ser la pasarela de este pueblo</string>
  <string name="gateway_text">Cuando tiene internet, este teléfono pasa mensajes cifrados de otras personas desde y hacia pueblos lejanos. Eso gasta sus datos y su batería. El servidor de su organización y su red móvil ven la dirección de internet del teléfono, y cuándo y cuánto envía. Las otras pasarelas ven qué mensajes cifrados vienen de él.</string>
  <string name="gateway_cap">Hasta %d MB al día</string>
  <string name="wifi_title">Usar el wifi de los repetidores</string>
  <string name="wifi_text">Los repetidores podrán reconocer este teléfono y seguirlo de pueblo en pueblo.</string>
  <string name="wifi_failed">Android no cambió la red «Driftpost». Conéctese u olvídela en los ajustes de wifi.</string>
  <string name="share_app">Enviar esta aplicación a otro teléfono</string>
  <string name="share_zip">Enviarla por Bluetooth, como archivo ZIP</string>
  <string name="share_zip_text">La mayoría de los teléfonos solo acepta la aplicación por Bluetooth en un ZIP. Ábralo con “Archivos” en el otro teléfono.</string>

  <string name="locked_title">Driftpost está bloqueado</string>
  <string name="locked_text">Use el PIN, patrón o contraseña del teléfono.</string>
  <string name="unlock">Desbloquear</string>
  <string name="wipe_open">Borrar todo</string>
  <string name="wipe_hint">Si tiene prisa, mantenga pulsado el icono de Driftpost y elija «Borrar todo».</string>
  <string name="wipe_title">¿Borrar todo?</string>
  <string name="wipe_text">Esto borra todos los mensajes, contactos y claves de este teléfono y cierra Driftpost. No se puede deshacer. Los archivos de copia no se borran.</string>
  <string name="wipe_confirm">Borrar ahora</string>

  <string name="store_failed">Driftpost no puede abrir sus datos. Libere espacio, reinicie el teléfono y vuelva a intentarlo. Si no funciona, borre todo y restaure una copia.</string>
  <string name="webview_outdated">Para mostrar mensajes, Driftpost necesita un “Android System WebView” o “Chrome” más reciente. Actualice esa aplicación donde tenga internet.</string>
  <string name="page_stopped">Android cerró esta pantalla para liberar memoria. Sus mensajes están a salvo.</string>

  <string name="service_channel">En segundo plano</string>
  <string name="service_running">Listo para pasar mensajes</string>
  <string name="service_stopped">Driftpost se detuvo. Toque para iniciarlo.</string>
  <string name="messages_channel">Mensajes nuevos</string>
  <string name="new_message">Mensaje nuevo</string>
  <string name="alarms_channel">Alarmas</string>
  <string name="alarm_received">¡Alarma! Toque para ver quién necesita ayuda.</string>
  <string name="alarm_acknowledged">Alguien confirmó su alarma</string>
  <string name="alarm_recipient_unreachable">Puede que su alarma no llegue a todos</string>
  <string name="update_ready">Hay una nueva versión de Driftpost lista</string>
</resources>
