import type { Messages } from "./en.ts";
import { RECEIPT_WORDS } from "./receipt.ts";

/** The voting page's own text in Spanish. A model translated it. */
export const es: Messages = {
  ...RECEIPT_WORDS.es,
  language: "Idioma",
  loading: "Buscando la elección…",
  back: "Atrás",
  continue: "Continuar",
  done: "Listo",
  check: "Comprobar",
  fingerprintHelp: "Compruebe que sus cartas llevan esta referencia.",
  pageHash: "SHA-256 de la página de votación",
  about: "Acerca de esta página",
  technical: "Detalles técnicos",
  poweredBy: "Funciona con Hustings. Sin cookies ni rastreadores.",
  translated: "Traducido del inglés por un modelo de IA.",
  publicBoard: "Página de resultados",
  opens: "Apertura",
  closes: "Cierre",
  for: "A favor",
  against: "En contra",
  abstain: "Abstención",
  chairDecides: "Decide la presidencia",
  chairHelp:
    "La presidencia emite en un mismo sentido todos los votos que se le confían. Si no lo hace, cuentan como abstenciones.",
  paperToo:
    "Una vez que vote aquí, no se contará ninguna papeleta suya por correo. Los votos en línea se publican aparte, así que si votan muy pocos en línea, el resultado podría revelar su voto.",
  slow: "Está tardando más de lo normal. La página sigue intentándolo. Si tampoco se abren otros sitios web, revise su conexión.",
  findTitle: "Busque su elección",
  findHelp: "Abra el enlace de su carta o copie de ella estos dos datos.",
  findBoard: "Dirección web",
  findBadBoard: "Escriba una dirección como https://vote.example.org.",
  findBadFingerprint: "Una referencia tiene 32 letras y números.",
  findUnreachable:
    "Los servidores de la elección aún no han respondido. La página sigue intentándolo. Si tampoco se abren otros sitios web, revise su conexión. Si esto continúa, abra un enlace de reserva de su carta.",
  findElsewhere: "Usar otra dirección de su carta",
  findWrong: "Esa dirección no tiene la elección que indica su carta. No se ha enviado su código.",
  findUnsigned:
    "Esa dirección no supera las comprobaciones de esta página. No se ha enviado su código. Use otra dirección de su carta y avise a la junta electoral.",
  findInsecure:
    "INSEGURA: es una elección de prueba, en la que ningún voto es secreto ni está protegido. Esta página la rechaza.",
  codeLength: "Un código tiene 32 letras y números. Compruebe que no falta ni sobra ninguno.",
  codeChecksum: "Este código tiene una errata o es de otra elección. Compárelo con su carta.",
  chooseFile: "Elija el archivo",
  orPaste: "O pegue su texto",
  fileTooLarge: "Ese archivo es demasiado grande para ser el correcto.",
  receiptTitle: "Comprobar un recibo",
  receiptBad:
    "No es un recibo válido de una papeleta de esta elección. Compruebe que está todo su texto o use el archivo guardado.",
  receiptGood: "Su papeleta está guardada",
  receiptGoodText:
    "Las firmas del recibo son auténticas. Solo prueban los datos siguientes, y ninguna de las palabras que las rodean. Ningún recibo muestra un voto, diga lo que diga su texto.",
  receiptUndated: "La fecha del recibo no se comprueba.",
  receiptCopy: "Fíese solo de los datos siguientes, y no de este texto",
  receiptCopyText:
    "Las firmas prueban esos datos. El texto no es un recibo tal como se guardó. Es lo normal en una impresión o un correo, pero cualquiera pudo cambiar sus demás palabras o añadir otras. Ningún recibo muestra un voto.",
  receiptAltered: "Este texto se ha alterado",
  receiptAlteredText:
    "Una de sus referencias no es la que se firmó. Los datos verdaderos están abajo. Compárelos con la copia que usted guardó.",
  receiptElection: "Elección",
  receiptAsking: "Buscando esta papeleta en el registro público…",
  receiptOnBoard: "El registro público contiene esta papeleta.",
  receiptNotOnBoard:
    "Los servidores no han mostrado esta papeleta. Conserve el recibo. Si sigue así, avise a la junta electoral.",
  receiptMissing: "No se encontró esta papeleta en el registro público",
  receiptVoteAgain: "Si se perdió, habrá que repetir la elección y recibirá un nuevo código de votación.",
  receiptOffline:
    "Sus firmas prueban que la papeleta se guardó. Ahora esta página no llega a los servidores para consultarlos también.",
  entry: "Número en el registro público",
  ballotFingerprintHelp: "Identifica esta papeleta sellada y figurará en su recibo.",
  signedBy: "Firmado por",
  signedByValue: "{n} de los {total} servidores que guardan el registro",
  signedByWitnesses:
    "{n} de los {total} servidores que guardan el registro. Otros servidores que firmaron: {witnesses}.",
  corrected: "La junta electoral lo corrigió. Antes decía:",
  correctedAdded: "La junta electoral lo añadió en una corrección.",
  changeWithdrawn: "Candidaturas retiradas de «{contest}»: {names}.",
  forgedTitle: "Esta elección no puede tener resultado",
  replacedTitle: "Esta dirección tiene ahora otra elección",
  replacedText:
    "Esta página trata de una anterior y ya no puede saber nada más de ella. Para la nueva elección, abra el enlace de su carta más reciente.",

  stepsLabel: "Su progreso",
  stepCode: "Código",
  stepMark: "Elegir",
  stepReview: "Revisar",
  stepReceipt: "Recibo",
  welcomeTitle: "Deposite su papeleta",
  welcomeOne: "Escriba el código de votación de su carta.",
  welcomeMany: "Tiene {n} cartas, cada una con su código de votación. Escríbalos todos o abra el enlace de cada carta.",
  welcomeMoreTitle: "Ahora abra el enlace de su otra carta",
  welcomeMoreText: "Necesita el código de cada una de sus cartas. También puede escribirlo aquí.",
  welcomeSignIn: "Primero inicie sesión. También necesita el código de su carta.",
  welcomeSignedIn: "Ha iniciado sesión. Ahora abra el enlace de su carta o escriba aquí su código.",
  signIn: "Iniciar sesión con {name}",
  typeInstead: "No puedo iniciar sesión y me enviaron otro código",
  askAgain: "¿Ha perdido el código de {name}?",
  welcomeUsedText:
    "Si vio un recibo, su papeleta está guardada y no tiene que hacer nada más. Si no lo vio, o para verlo de nuevo, abra también el enlace de su otra carta.",
  welcomeAway:
    "Se bloqueó durante su ausencia para que nadie más vea su papeleta. Use de nuevo su carta para seguir donde estaba.",
  welcomeClosed: "Ya no se pueden depositar papeletas. Puede seguir el recuento en la página de resultados.",
  welcomeLookUp: "Ver cómo está mi voto",
  code: "Código de votación",
  codeNumbered: "Código de votación {n}",
  codeFormat: "No importan las mayúsculas, los espacios ni los guiones.",
  codeAccepted: "Escrito correctamente.",
  codeMissing: "Escriba aquí el código de su otra carta o abra el enlace de esa carta.",
  codeRepeated: "Ya ha dado el código de esta carta. Use su otra carta.",
  codeMismatch: "Estos códigos son de personas distintas. Use solo sus propias cartas.",
  mismatchTitle: "Sus cartas nombran elecciones distintas",
  mismatchText:
    "Una de ellas puede ser falsa, así que la página se ha detenido. Sus códigos no se han enviado. Avise a la junta electoral.",
  promiseSecret: "Secreto",
  promiseSecretText: "Su papeleta se sella en este dispositivo y no puede vincularse a su nombre.",
  promiseReceipt: "Guardado con certeza",
  promiseReceiptText: "Obtiene un recibo firmado que puede comprobar cuando quiera.",
  promiseOpen: "Escrutinio abierto",
  promiseOpenText: "Cualquiera puede volver a comprobar todo el recuento.",
  checking: "Comprobando su código…",
  leave: "Bloquear y salir",
  leaveAskTitle: "Anote antes su código de recuperación",
  leaveAnyway: "Bloquear ahora",
  leftTitle: "Esta página está bloqueada",
  leftText: "Solo su código abre sus datos. Para ver cómo está su voto, use de nuevo su carta en este navegador.",
  leftVotedText:
    "Su papeleta está guardada y no tiene que hacer nada más. Para ver su recibo, use de nuevo su carta en este navegador.",
  leftUncastTitle: "Ha salido sin depositar su papeleta",
  leftUncastText: "No se ha enviado ninguna papeleta. Para votar, use de nuevo su carta antes del cierre.",
  leftLinked:
    "Su enlace contiene su código, y el historial de este navegador lo conserva. En un dispositivo compartido, borre el historial ahora, o la siguiente persona podría votar en su lugar.",
  leftClaimedText:
    "Para votar, use de nuevo su carta en este navegador antes del cierre. En cualquier otro necesita además su código de recuperación.",
  leftClosedText:
    "La votación se ha cerrado y este navegador no depositó ninguna papeleta suya. Solo su código abre sus datos.",
  leftUnconfirmedTitle: "Puede que su papeleta aún no esté guardada",
  leftUnconfirmedText:
    "Ha salido antes de recibir el recibo. Use de nuevo su carta en este navegador y la página terminará si aún hay tiempo. En cualquier otro necesita además su código de recuperación.",
  leftStoppedText:
    "Pulsó «Depositar mi papeleta», pero la página tuvo que detenerse y ahora está bloqueada. Use de nuevo su carta en este navegador para ver el motivo y votar si aún hay tiempo.",
  forgottenText: "La página ha borrado sus datos. En un equipo compartido, borre también el historial y las descargas.",
  startAgain: "Ir al inicio",
  whoseTitle: "¿Es este su código de votación?",
  whoseText: "Esta pestaña ya se ha usado. Continúe solo si el código de su carta termina como se muestra aquí.",
  whoseMine: "Sí, es el mío",
  whoseOther: "No, tengo otro código",
  startTitle: "Ya puede votar",
  startText: "Sus opciones no se envían hasta que deposite su papeleta.",
  startClaimed:
    "Este navegador no ha depositado su papeleta. Si terminó en otro dispositivo, aquella es la que cuenta.",
  onYourBallot: "En su papeleta",
  yourClass: "Vota como parte de:",
  weighted: "El peso de su papeleta, en votos, es {n}.",
  openVotesTitle: "Puede que su voto no sea secreto",
  openVotesText:
    "Su papeleta se cuenta con las de muy pocos miembros, y todas se publican sin nombres. Por eso el resultado podría revelar su voto.",
  fewTitle: "Han votado pocos: ¿es secreto mi voto?",
  fewText:
    "Papeletas en el grupo con el que se cuenta la suya: {n}. Si votan pocas personas más antes del cierre, el resultado publicado podría revelar su voto.",
  fewAdvice:
    "Alguien tiene que ser el primero, y eso no perjudica si después votan otros. Si prefiere esperar, vuelva más tarde y mire de nuevo.",
  start: "Empezar en un dispositivo compartido",
  startOwn: "Empezar en mi propio dispositivo",
  sharedHelp: "Un dispositivo compartido se bloquea cuando deja de usar esta página.",
  ownDevice: "Este dispositivo es mío: no bloquear la página cuando salga de ella",
  idleTitle: "¿Sigue ahí?",
  idleText:
    "Este dispositivo puede ser compartido. Si nadie lo usa en {n} segundos más, la página se bloqueará para que nadie más vea su papeleta.",
  idleStay: "Sigo aquí",

  contestOf: "Parte {n} de {total}",
  resumed: "Sus opciones están como las dejó.",
  marksGone:
    "Las opciones elegidas aquí antes se han borrado, porque este dispositivo puede ser compartido. Elija de nuevo.",
  resumedChanged: "Una candidatura que eligió se ha retirado y ya no está entre sus opciones.",
  rankHelp: "Seleccione los nombres por orden de preferencia. Para quitar uno, selecciónelo otra vez.",
  rankAny: "Ordene tantos como quiera.",
  seatsToFill: "Número de personas que se elegirán: {n}.",
  answersHelp: "Elija las respuestas que apoya.",
  mostMarks: "Máximo que puede elegir: {n}.",
  leastMarks: "Elija al menos {n}, o déjelo en blanco.",
  tooFew: "Ha elegido demasiado pocas opciones en «{name}».",
  reopen: "Reabrir las candidaturas",
  reopenHelp: "Elija esto para pedir nuevas candidaturas. El puesto que gane queda vacante.",
  limitLeast: "Puestos reservados para «{tag}»: {n}.",
  limitMost: "Máximo de puestos para «{tag}»: {n}.",
  linked: "Quien obtenga puesto en «{name}» no cuenta aquí.",
  howCounted: "Cómo se cuenta",
  quickTitle: "Voto rápido",
  quickText:
    "La organización recomienda algunas opciones. Puede hacer que se marquen donde no haya elegido nada. Después verá toda su papeleta, y podrá cambiarla antes de depositarla.",
  quickDo: "Marcar las opciones recomendadas",
  aboutStv:
    "Cada papeleta cuenta para su primera opción. Solo pasa a las siguientes cuando esa opción tiene más votos de los que necesita, o muy pocos para ganar.",
  aboutScottish:
    "Las reglas son las de las elecciones municipales de Escocia: todas las papeletas de quien gana participan en el reparto de sus votos sobrantes.",
  aboutMeek:
    "Las reglas son las de Meek: quien gana se queda con lo justo de cada papeleta que le llega, y pasa el resto.",
  aboutErs97:
    "Las reglas son las de la Electoral Reform Society de 1997: las últimas papeletas que llegan a quien gana pasan sus votos sobrantes.",
  aboutApproval: "Cada opción elegida es un voto, y gana quien tiene más.",
  aboutLimits: "El recuento omite la candidatura cuya elección incumpliría un límite de puestos.",
  aboutDeclaredTie: "Un empate final no se sortea. Se anuncia, y se resuelve según las reglas de la organización.",
  motionsTitle: "Mociones",
  ballotTitle: "Su papeleta",
  motionsHelp: "Elija una respuesta para cada una.",
  clearAnswer: "Borrar mi respuesta",
  answeredCount: "Respondidas: {n} de {total}.",
  approveHelp: "Elija las candidaturas que apoya.",
  motionHelp: "Elija una respuesta.",
  motionMajority:
    "La moción necesita al menos {share} de los votos a favor y en contra. Las abstenciones no cuentan para ningún lado.",
  motionQuorum: "Además necesita esta participación mínima: {n}.",
  withdrawnList: "Candidaturas retiradas: {names}.",
  changedTitle: "Su papeleta ha cambiado",
  changedText: "Esta página no la ha depositado. Revise de nuevo sus opciones.",
  changedEarly: "Revise sus opciones antes de depositarla.",
  changedWithdrawal: "Las candidaturas retiradas se quitan de sus opciones.",
  changedBack:
    "El servidor de la elección se restauró, y puede que un cambio anterior en la papeleta ya no esté vigente.",
  changedRead: "Lo he leído",
  changedLateTitle: "La papeleta cambió después de que usted la depositara",
  changedLateText: "Su papeleta cuenta, como todas las que se depositaron antes de este cambio.",
  changedLateWithdrawal: "El recuento pasa por alto a quien se haya retirado, y sus demás opciones se mantienen.",
  shuffled: "Cada votante ve las candidaturas en un orden distinto.",
  candidates: "Candidaturas",
  statement: "Presentación",
  statementOf: "Presentación de {name}",
  yourRanking: "Su orden de preferencia",
  rankingEmpty: "Nadie todavía. Su primera opción aparecerá aquí.",
  rankingHelp: "Para mover una candidatura, cambie su número.",
  rankedCount: "Ver su orden ({n})",
  placeOf: "Posición de {name}",
  rankedAs: "{name}, opción {n}",
  remove: "Quitar a {name}",
  nowRanked: "{name} es ahora la opción {n}.",
  nowRemoved: "{name} ya no está en su lista.",
  chosenCount: "Elegidas: {n}, de hasta {total}.",
  tooMany: "No puede elegir más. Quite antes una opción.",
  clear: "Borrar mis opciones",
  cleared: "Se han borrado sus opciones.",
  undo: "Deshacer",
  undone: "Se ha deshecho su último cambio.",
  next: "Siguiente",
  toReview: "Revisar mi papeleta",
  closesIn: "La votación se cierra en {time}",
  closesSoon: "Su papeleta solo cuenta si la deposita antes del cierre.",
  closesByHand: "La junta electoral puede cerrar esta votación en cualquier momento.",
  closingTitle: "La votación se está cerrando",
  closingText: "Aún puede votar. Emita su voto ahora.",
  reserveTitle: "¿Quiere terminar en otro dispositivo?",
  reserveText:
    "Reserve ahora su papeleta y podrá depositarla hasta {time} después del cierre. Deberá terminar en este navegador o con su código de recuperación: sin uno de ellos no podrá votar.",
  reserveDo: "Reservar mi papeleta ahora",
  inTime: "Ha llegado a tiempo. Puede depositar su papeleta en este navegador hasta {time} después del cierre.",
  graceLeft: "Tiempo restante: {time}.",
  extendedByOfficer: "La junta electoral amplió la votación hasta el {time}.",
  extendedForOutage:
    "La votación se amplió hasta el {time}, porque durante un tiempo no se pudieron guardar papeletas.",
  extendedForEntrance:
    "La votación se amplió hasta el {time}, porque durante un tiempo no se pudo iniciar sesión o abrir la papeleta.",
  welcomeClosing:
    "Si abrió su papeleta en este navegador antes del cierre, o la reservó, le queda un poco de tiempo para terminar. Introduzca su código para continuar.",

  reviewTitle: "Revise su papeleta",
  notCast: "Su papeleta aún no se ha depositado",
  notCastText: "Una vez depositada, no se puede cambiar.",
  notCastHere: "Este navegador no ha depositado su papeleta",
  notCastHereText:
    "Revise sus opciones y deposítela. Si ya terminó en otro dispositivo, aquella papeleta se mantiene y verá su recibo.",
  change: "Cambiar",
  changeContest: "Cambiar: {name}",
  blank: "En blanco",
  blankWarning: "Ha dejado en blanco parte de su papeleta",
  blankConfirm: "Quiero dejarla en blanco",
  blankUnconfirmed: "Confirme que quiere dejarla en blanco o cambie sus opciones.",
  cast: "Depositar mi papeleta",
  encrypting: "Sellando su papeleta…",
  claiming: "Reservando su papeleta…",
  claimed:
    "Su papeleta está reservada, y solo cuenta si la deposita. Termine en este navegador o llévese su código de recuperación.",
  recoveryTitle: "Terminar en otro dispositivo",
  recoveryText:
    "Si esta página se cierra antes de que tenga un recibo, use de nuevo su carta en este navegador. En cualquier otro solo podrá terminar si tiene además este código. Guárdelo en secreto.",
  recoveryCode: "Código de recuperación",
  backupWanted: "Guardar un archivo de respaldo, por si el envío se interrumpe",
  backupSaved: "La página ha guardado un archivo de respaldo, por si este navegador olvida su reserva.",
  recoveryNoReceipt: "Esto no es un recibo. Solo lo necesita si su voto se interrumpe.",
  recoveryFile: "Respaldo de un voto sin terminar",
  recoveryDownload: "Guardarlo en un archivo",
  elsewhereTitle: "¿Terminé en otro dispositivo?",
  elsewhereText: "El servidor que busque su papeleta podría saber qué papeleta sellada es la suya, pero nunca su voto.",
  elsewhereDo: "Buscar mi papeleta",
  elsewhereNone: "El registro público no contiene ninguna papeleta suya.",
  slotUnknown: "Han respondido muy pocos servidores. Inténtelo en un momento.",
  copy: "Copiar",
  copied: "Copiado.",
  copyLeft: "El portapapeles aún puede contener un código de comprobación, que muestra un voto.",
  copyEmpty: "Vaciar el portapapeles",
  copyYourself: "El texto está seleccionado. Cópielo con su navegador.",
  backToReview: "Volver a la revisión",
  castingTitle: "Depositando su papeleta…",
  castingText: "Mantenga esta página abierta hasta tener su recibo, normalmente en menos de {n} segundos.",
  queueLead: "Muchas personas están votando ahora mismo, así que usted está en una cola.",
  queueBusy: "Esperando su turno",
  queueText: "Su papeleta aún no se ha depositado. Deje esta página abierta y se depositará cuando llegue su turno.",
  castingAsk: "Comprobando que los servidores pueden guardar su papeleta",
  castingClaim: "Confirmando que usted puede votar",
  castingWait: "Una pausa, para mantener secreto su voto",
  castingSend: "Enviando su papeleta",
  castingSlow: "Está tardando más de lo normal",
  castingStalled:
    "No se ha confirmado que su papeleta esté guardada. Los servidores de la votación están caídos u ocupados, o esta página no llega a ellos. Sigue intentándolo, y su papeleta no puede contar dos veces. Si tampoco se abren otros sitios web, revise su conexión.",
  castingOffline:
    "No se ha confirmado que su papeleta esté guardada, porque este dispositivo no tiene conexión. Vuelva a conectarlo y la página continuará. Su papeleta no puede contar dos veces.",
  castingClosed:
    "La votación se ha cerrado y esta página no tiene recibo. Aun así, su papeleta puede haber llegado a tiempo.",
  castingAnothers:
    "Esta página está terminando primero de depositar una papeleta que alguien empezó aquí. Déjela abierta.",
  castingOther:
    "Se pulsó Depositar antes en otra pestaña, con otras opciones. Se está depositando esa papeleta, y no las opciones que vio aquí.",
  savedText: "Gracias por votar. Su papeleta se contará.",
  sameText:
    "Se depositó desde otra pestaña, con las últimas opciones que vio aquí, y se contará. Su referencia es la que mostró esa pestaña.",
  earlierTitle: "Ya ha votado",
  earlierText: "Su papeleta está guardada y no puede cambiarse. Este es su recibo.",
  olderText:
    "Una papeleta que depositó antes está guardada y es la que cuenta. Las opciones que eligió después en otra pestaña no cuentan.",
  otherText:
    "Una papeleta que depositó antes está guardada y es la que cuenta. Las últimas opciones que vio aquí no cuentan.",
  unknownText:
    "Una papeleta que depositó antes está guardada, y es la que cuenta. Esta página no puede ver sus opciones, así que no sabe si son las mismas que eligió aquí.",
  yourReceipt: "Su recibo",
  receiptText: "Texto completo del recibo",
  downloadReceipt: "Descargar el recibo",
  print: "Imprimir",
  checkTitle: "Compruebe su voto",
  checkByLetter:
    "Si lo desea, puede ver que la papeleta guardada contiene sus opciones. Abra el enlace de comprobación de su carta, si puede en un segundo dispositivo, y escriba allí este código.",
  checkByAddress:
    "Si lo desea, puede ver que la papeleta guardada contiene sus opciones. En un segundo dispositivo, abra la dirección de votación, elija «Compruebe su voto» y escriba allí este código.",
  checkCode: "Código de comprobación",
  checkCodeShow: "Mostrar mi código de comprobación",
  checkCodeCare:
    "Este código muestra su voto a quien lo tenga, así que no lo comparta. No figura en su recibo, y desaparece cuando usted cierra o bloquea esta página.",
  pinNote: "Si esta página se bloquea, el PIN {pin} le permite aún comprobar su voto.",
  pinAsk: "Escriba el PIN que aparecía sobre «Depositar mi papeleta»",
  pinWrong: "Ese no es su PIN. Tiene tres intentos en total.",
  checkCodeAgain:
    "Para ver de nuevo su código de comprobación, vaya ahora al inicio y escriba el código de cada una de sus cartas.",
  checkCodeGoneTitle: "¿Dónde está mi código de comprobación?",
  checkMissingTitle: "No tengo código de comprobación",
  checkMissingText:
    "Un código de comprobación muestra un voto, así que solo lo conserva la pestaña que depositó la papeleta, y por poco tiempo. Sin él no se puede comprobar su voto, pero su papeleta sigue guardada.",
  checkNeverOffered:
    "Avise a la junta electoral solo si siguió en la página desde que depositó la papeleta hasta el recibo, y no quiso mostrarle un código.",
  checkHelp:
    "Escriba el código de comprobación que apareció con su recibo para ver las opciones de su papeleta guardada.",
  checkHelpUnlinked:
    "Escriba un código de votación de su carta y el código de comprobación que acompañaba a su recibo.",
  checkHelpLink:
    "El enlace de comprobación de su carta es más seguro, pues lleva a una dirección distinta de aquella en la que votó.",
  checkCodeLength: "Un código de comprobación tiene 40 letras y números. Compruebe que no falta ni sobra ninguno.",
  checkCodeChecksum: "No es un código de comprobación de esta elección. Compárelo con el que se le mostró.",
  checkPrivacyTitle: "¿Quién puede ver mi voto si lo compruebo?",
  checkPrivacyText:
    "Esta página no envía sus códigos a nadie. Pero quien gestiona su dirección podría alterarla y saber así quién es usted y qué votó. Para evitarlo, use una copia de esta página en su propio disco, obtenida de alguien de confianza, o la orden «hustings check».",
  checkAsking: "Buscando su papeleta…",
  checkedTitle: "Su papeleta guardada contiene estas opciones",
  checkedText: "Si son las que eligió, todo está bien. Si no, su voto fue alterado: avise a la junta electoral.",
  checkFailedTitle: "La comprobación ha fallado: avise de ello",
  checkFailedText:
    "Ha escrito bien el código, pero no lleva a una papeleta suya. Puede que su voto haya sido alterado. Asegúrese de haber usado su propia carta y diga a la junta electoral dónde votó.",
  uncheckedTitle: "Sin comprobar: avise de ello",
  uncheckedText:
    "Si ha copiado el código con exactitud, la página que lo dio puede estar ocultando un voto alterado. Diga a la junta electoral dónde votó.",
  checkBroken:
    "Su voto aún no está comprobado, porque los servidores no han entregado su papeleta. Abra de nuevo el enlace de comprobación más tarde.",
  forget: "Terminar y limpiar este dispositivo",
  forgetAskTitle: "¿Borrar su recibo?",
  forgetAskText: "No lo ha descargado, y no podrá recuperarlo con su carta. Su papeleta sigue guardada.",
  forgetAnyway: "Borrar sin descargar",

  earlyTitle: "La votación aún no está abierta",
  earlyText:
    "Su código está en la lista de votantes. Vuelva cuando se abra la votación, o deje esta página abierta y le avisará.",
  earlyRead: "Leer la papeleta",
  earlyClaimTitle: "Opcional: votar más tarde, con más privacidad",
  earlyClaimText:
    "Para mayor privacidad, reserve ahora su papeleta y deposítela días después. Deberá terminar en este navegador o con su código de recuperación: sin uno de ellos no podrá votar.",
  earlyClaimStart: "Mostrar mi código de recuperación",
  earlyClaimWritten: "Ya lo he anotado",
  earlyClaimType: "Según lo que anotó, escriba los 8 caracteres que faltan arriba",
  earlyClaimDo: "Reservar mi papeleta",
  recoveryBad: "No es el código de recuperación correcto. Compárelo con el que anotó.",
  closedTitle: "La votación se ha cerrado",
  closedText: "Ya no se pueden depositar papeletas, y este navegador no depositó ninguna suya.",
  closedElsewhere:
    "Si abrió su papeleta antes del cierre en otro navegador, o con otro enlace, quizá aún pueda depositarla allí. Inténtelo enseguida.",
  lostTitle: "La papeleta que depositó aquí se perdió y no se contará",
  lostText:
    "El servidor de la elección ha perdido papeletas, así que hay que repetir la elección. Avise a la junta electoral y espere un nuevo código de votación.",
  lateText: "La votación se cerró antes de que llegara esta papeleta. No se guardó y no se contará.",
  lateClaimedText:
    "La votación se cerró antes de que llegara la papeleta de este navegador. Si terminó en otro dispositivo, aquella papeleta está guardada y cuenta.",
  seeResult: "Siga el recuento en la página de resultados",
  usedTitle: "Su código ya se ha usado",
  usedText:
    "Si vio un recibo, su papeleta está guardada y no tiene que hacer nada más. Sin recibo, puede que no lo esté. Para mantener el secreto, esta página no puede buscarla a partir de su código.",
  usedClosedText:
    "La votación se ha cerrado. Si vio un recibo, su papeleta entra en el recuento. Sin recibo, puede que no.",
  restoredText:
    "El servidor de la elección se restauró y puede haber perdido papeletas. Compruebe su recibo en la página de resultados y use su carta más reciente.",
  usedChoices: "Las opciones marcadas en este navegador no se han depositado y no cuentan.",
  usedUnfinishedTitle: "No terminé, o necesito mi recibo",
  usedUnfinished:
    "Abra de nuevo el enlace de su carta en el navegador que usó. O escriba aquí su código de recuperación, y verá su recibo o podrá terminar. Sin ninguno de los dos, nadie puede terminar ni reiniciar su voto.",
  usedNotYouTitle: "No fui yo",
  usedNotYou:
    "Avise de inmediato a la junta electoral. Diga que el uso de su código es el número {n} del registro público. Un recibo lleva otro número.",
  oldCodeTitle: "Este código se ha sustituido",
  oldCodeText: "No se ha depositado nada. Se le emitió un código nuevo: use su carta más reciente.",
  notOnRollTitle: "Este código no está en la lista de votantes",
  notOnRollText:
    "No se ha depositado nada. Compruebe que son sus cartas de esta elección o consulte a quien las envió.",
  faultTitle: "Los servidores de la elección fallan",
  faultText:
    "Sus respuestas no superan las comprobaciones y usted no tiene recibo. Inténtelo más tarde y avise a la junta electoral.",
  excessText:
    "Con la suya, el registro público contiene más papeletas que miembros que empezaron a votar. Eso prueba que algunas son falsas, así que no se puede contar ninguna. No es culpa suya. Avise a la junta electoral.",
  tryAgain: "Intentar de nuevo",
  storageTitle: "Este navegador no puede guardar su progreso",
  storageText:
    "La página se ha detenido para no perder su voto. Permita los datos de sitios y vuelva a intentarlo, o abra el enlace de su carta en otro navegador.",
  randomTitle: "Este navegador no puede mantener su voto en secreto",
  randomText:
    "No puede sellar su papeleta con seguridad, así que la página se ha detenido. Use un navegador actualizado.",
  brokenTitle: "Algo ha fallado",
  brokenText:
    "Aún no tiene recibo. Inténtelo de nuevo: la página sigue donde estaba y ninguna papeleta cuenta dos veces.",
};
