import type { Messages } from "./en.ts";
import { RECEIPT_WORDS } from "./receipt.ts";

/** The voting page's own text in German. A model translated it. */
export const de: Messages = {
  ...RECEIPT_WORDS.de,
  language: "Sprache",
  loading: "Die Wahl wird gesucht…",
  back: "Zurück",
  continue: "Fortfahren",
  done: "Fertig",
  check: "Prüfen",
  fingerprintHelp: "Prüfen Sie, ob diese Kennung in Ihren Schreiben steht.",
  pageHash: "SHA-256 der Wahlseite",
  about: "Über diese Seite",
  technical: "Technische Details",
  poweredBy: "Betrieben mit Hustings. Keine Cookies, kein Tracking.",
  translated: "Von einem KI-Modell aus dem Englischen übersetzt.",
  publicBoard: "Ergebnisseite",
  opens: "Beginn",
  closes: "Ende",
  for: "Dafür",
  against: "Dagegen",
  abstain: "Enthaltung",
  chairDecides: "Die Versammlungsleitung entscheidet",
  chairHelp:
    "Die Versammlungsleitung gibt alle Stimmen, die ihr überlassen werden, einheitlich ab. Tut sie das nicht, gelten sie als Enthaltungen.",
  paperToo:
    "Wenn Sie hier abstimmen, wird ein Papierstimmzettel von Ihnen nicht gezählt. Online-Stimmen werden getrennt veröffentlicht. Stimmen nur sehr wenige online ab, kann das Ergebnis daher Ihre Stimme verraten.",
  slow: "Das dauert länger als üblich. Die Seite versucht es weiter. Wenn sich auch andere Websites nicht öffnen, prüfen Sie Ihre Verbindung.",
  findTitle: "Ihre Wahl finden",
  findHelp: "Öffnen Sie den Link in Ihrem Schreiben, oder übernehmen Sie daraus diese beiden Angaben.",
  findBoard: "Internetadresse",
  findBadBoard: "Geben Sie eine Adresse wie https://vote.example.org an.",
  findBadFingerprint: "Eine Kennung hat 32 Buchstaben und Ziffern.",
  findUnreachable:
    "Die Wahlserver haben noch nicht geantwortet. Die Seite versucht es weiter. Wenn sich auch andere Websites nicht öffnen, prüfen Sie Ihre Verbindung. Bleibt es dabei, öffnen Sie einen Ersatzlink aus Ihrem Schreiben.",
  findElsewhere: "Eine andere Adresse aus Ihrem Schreiben verwenden",
  findWrong: "Unter dieser Adresse läuft nicht die Wahl, die Ihr Schreiben nennt. Ihr Code wurde nicht gesendet.",
  findUnsigned:
    "Diese Adresse hat die Prüfungen der Seite nicht bestanden. Ihr Code wurde nicht gesendet. Verwenden Sie eine andere Adresse aus Ihrem Schreiben, und informieren Sie die Wahlleitung.",
  findInsecure:
    "UNSICHER: Das ist eine Testwahl, bei der keine Stimme geheim oder geschützt ist. Diese Seite lehnt sie ab.",
  codeLength: "Ein Code hat 32 Buchstaben und Ziffern. Prüfen Sie, ob ein Zeichen fehlt oder doppelt ist.",
  codeChecksum:
    "Dieser Code enthält einen Tippfehler oder gehört zu einer anderen Wahl. Vergleichen Sie ihn mit Ihrem Schreiben.",
  chooseFile: "Datei auswählen",
  orPaste: "Oder ihren Text einfügen",
  fileTooLarge: "Diese Datei ist zu groß, um die richtige zu sein.",
  receiptTitle: "Beleg prüfen",
  receiptBad:
    "Das ist kein gültiger Beleg für einen Stimmzettel dieser Wahl. Prüfen Sie, ob der Text vollständig ist, oder verwenden Sie die gespeicherte Datei.",
  receiptGood: "Ihr Stimmzettel ist gespeichert",
  receiptGoodText:
    "Die Unterschriften des Belegs sind echt. Sie beweisen nur die Angaben unten, nicht den übrigen Text. Kein Beleg zeigt, wie jemand abgestimmt hat, was auch immer darauf steht.",
  receiptUndated: "Ein Datum auf dem Beleg wird nicht geprüft.",
  receiptCopy: "Verlassen Sie sich nur auf die Angaben unten, nicht auf diesen Text",
  receiptCopyText:
    "Die Unterschriften beweisen diese Angaben. Der Text ist nicht genau so, wie ein Beleg gespeichert wird. Bei einem Ausdruck oder einer E-Mail ist das üblich, aber jeder könnte die übrigen Wörter geändert oder ergänzt haben. Kein Beleg zeigt, wie jemand abgestimmt hat.",
  receiptAltered: "Dieser Text wurde verändert",
  receiptAlteredText:
    "Eine Kennung darin ist nicht die, die unterschrieben wurde. Die richtigen Angaben stehen unten. Vergleichen Sie sie mit dem Beleg, den Sie gespeichert haben.",
  receiptElection: "Wahl",
  receiptAsking: "Dieser Stimmzettel wird im öffentlichen Protokoll gesucht…",
  receiptOnBoard: "Das öffentliche Protokoll enthält diesen Stimmzettel.",
  receiptNotOnBoard:
    "Die Server haben diesen Stimmzettel nicht gezeigt. Bewahren Sie den Beleg auf. Bleibt es dabei, informieren Sie die Wahlleitung.",
  receiptMissing: "Dieser Stimmzettel wurde nicht gefunden",
  receiptVoteAgain: "Wenn er verloren ging, muss die Wahl wiederholt werden, und Sie erhalten einen neuen Wahlcode.",
  receiptOffline:
    "Die Unterschriften beweisen, dass der Stimmzettel gespeichert wurde. Diese Seite erreicht die Server gerade nicht, um auch dort nachzufragen.",
  entry: "Nummer im öffentlichen Protokoll",
  ballotFingerprintHelp: "Sie bezeichnet diesen versiegelten Stimmzettel und wird auf Ihrem Beleg stehen.",
  signedBy: "Unterschrieben von",
  signedByValue: "{n} der {total} Server, die das Protokoll führen",
  signedByWitnesses:
    "{n} der {total} Server, die das Protokoll führen. Weitere Server, die unterschrieben haben: {witnesses}.",
  corrected: "Die Wahlleitung hat das berichtigt. Vorher stand hier:",
  correctedAdded: "Die Wahlleitung hat das in einer Berichtigung ergänzt.",
  changeWithdrawn: "Kandidatur für „{contest}“ zurückgezogen: {names}.",
  forgedTitle: "Diese Wahl kann kein Ergebnis haben",
  replacedTitle: "Unter dieser Adresse läuft jetzt eine andere Wahl",
  replacedText:
    "Diese Seite gehört zu einer früheren Wahl und kann über sie nichts mehr erfahren. Für die neue Wahl öffnen Sie den Link in Ihrem neuesten Schreiben.",

  stepsLabel: "Ihr Fortschritt",
  stepCode: "Wahlcode",
  stepMark: "Auswahl",
  stepReview: "Übersicht",
  stepReceipt: "Beleg",
  welcomeTitle: "Geben Sie Ihre Stimme ab",
  welcomeOne: "Geben Sie den Wahlcode aus Ihrem Schreiben ein.",
  welcomeMany:
    "Sie haben {n} Schreiben mit je einem eigenen Wahlcode. Geben Sie alle Codes ein, oder öffnen Sie den Link in jedem Schreiben.",
  welcomeMoreTitle: "Öffnen Sie jetzt den Link in Ihrem anderen Schreiben",
  welcomeMoreText: "Sie brauchen den Code aus jedem Ihrer Schreiben. Sie können ihn auch hier eingeben.",
  welcomeSignIn: "Melden Sie sich zuerst an. Sie brauchen außerdem den Code aus Ihrem Schreiben.",
  welcomeSignedIn:
    "Sie sind angemeldet. Öffnen Sie jetzt den Link in Ihrem Schreiben, oder geben Sie dessen Code hier ein.",
  signIn: "Bei {name} anmelden",
  typeInstead: "Ich kann mich nicht anmelden und habe einen weiteren Code erhalten",
  askAgain: "Code von {name} verloren?",
  welcomeUsedText:
    "Wenn Sie einen Beleg gesehen haben, ist Ihr Stimmzettel gespeichert, und Sie müssen nichts mehr tun. Wenn nicht, oder um ihn noch einmal zu sehen, öffnen Sie auch den Link in Ihrem anderen Schreiben.",
  welcomeAway:
    "Die Seite hat sich in Ihrer Abwesenheit gesperrt, damit niemand sonst Ihren Stimmzettel sieht. Verwenden Sie Ihr Schreiben erneut, um an derselben Stelle weiterzumachen.",
  welcomeClosed:
    "Es können keine Stimmzettel mehr abgegeben werden. Die Auszählung können Sie auf der Ergebnisseite verfolgen.",
  welcomeLookUp: "Stand meiner Stimmabgabe ansehen",
  code: "Wahlcode",
  codeNumbered: "Wahlcode {n}",
  codeFormat: "Großschreibung, Leerzeichen und Bindestriche spielen keine Rolle.",
  codeAccepted: "Richtig eingegeben.",
  codeMissing: "Geben Sie hier den Code aus Ihrem anderen Schreiben ein, oder öffnen Sie dessen Link.",
  codeRepeated: "Den Code aus diesem Schreiben haben Sie schon angegeben. Verwenden Sie Ihr anderes Schreiben.",
  codeMismatch: "Diese Codes gehören verschiedenen Mitgliedern. Verwenden Sie nur Ihre eigenen Schreiben.",
  mismatchTitle: "Ihre Schreiben nennen verschiedene Wahlen",
  mismatchText:
    "Eines davon könnte gefälscht sein, deshalb hat die Seite angehalten. Ihre Codes wurden nicht gesendet. Informieren Sie die Wahlleitung.",
  promiseSecret: "Geheim",
  promiseSecretText: "Ihr Stimmzettel wird auf diesem Gerät versiegelt und lässt sich Ihrem Namen nicht zuordnen.",
  promiseReceipt: "Sicher gespeichert",
  promiseReceiptText: "Sie erhalten einen unterschriebenen Beleg, den Sie jederzeit prüfen können.",
  promiseOpen: "Offen ausgezählt",
  promiseOpenText: "Alle können die gesamte Auszählung nachprüfen.",
  checking: "Ihr Code wird geprüft…",
  leave: "Sperren und verlassen",
  leaveAskTitle: "Notieren Sie zuerst Ihren Notfallcode",
  leaveAnyway: "Jetzt sperren",
  leftTitle: "Diese Seite ist gesperrt",
  leftText:
    "Nur Ihr Code öffnet Ihre Daten. Um den Stand Ihrer Stimmabgabe zu sehen, verwenden Sie Ihr Schreiben erneut in diesem Browser.",
  leftVotedText:
    "Ihr Stimmzettel ist gespeichert, und Sie müssen nichts mehr tun. Um Ihren Beleg zu sehen, verwenden Sie Ihr Schreiben erneut in diesem Browser.",
  leftUncastTitle: "Sie haben die Seite ohne Stimmabgabe verlassen",
  leftUncastText:
    "Es wurde kein Stimmzettel gesendet. Um abzustimmen, verwenden Sie Ihr Schreiben vor dem Ende der Abstimmung erneut.",
  leftLinked:
    "Ihr Link enthält Ihren Code, und der Verlauf dieses Browsers speichert ihn. Löschen Sie auf einem geteilten Gerät jetzt den Verlauf, sonst könnte die nächste Person an Ihrer Stelle abstimmen.",
  leftClaimedText:
    "Um abzustimmen, verwenden Sie Ihr Schreiben vor dem Ende der Abstimmung erneut in diesem Browser. Überall sonst brauchen Sie zusätzlich Ihren Notfallcode.",
  leftClosedText:
    "Die Abstimmung ist beendet, und dieser Browser hat keinen Stimmzettel für Sie abgegeben. Nur Ihr Code öffnet Ihre Daten.",
  leftUnconfirmedTitle: "Ihr Stimmzettel ist vielleicht noch nicht gespeichert",
  leftUnconfirmedText:
    "Sie haben die Seite verlassen, bevor der Beleg kam. Verwenden Sie Ihr Schreiben erneut in diesem Browser. Die Seite schließt die Abgabe dann ab, wenn noch Zeit ist. Überall sonst brauchen Sie zusätzlich Ihren Notfallcode.",
  leftStoppedText:
    "Sie haben „Stimmzettel abgeben“ gedrückt, aber die Seite musste anhalten und ist jetzt gesperrt. Verwenden Sie Ihr Schreiben erneut in diesem Browser, um den Grund zu sehen und abzustimmen, wenn noch Zeit ist.",
  forgottenText:
    "Diese Seite hat Ihre Daten gelöscht. Löschen Sie auf einem gemeinsam genutzten Computer auch den Verlauf und die Downloads des Browsers.",
  startAgain: "Zum Anfang",
  whoseTitle: "Ist das Ihr Code?",
  whoseText:
    "Dieser Tab wurde schon benutzt. Fahren Sie nur fort, wenn der Code in Ihrem Schreiben so endet wie hier gezeigt.",
  whoseMine: "Ja, das ist meiner",
  whoseOther: "Nein, ich habe einen anderen",
  startTitle: "Sie können jetzt abstimmen",
  startText: "Ihre Auswahl wird erst mit der Abgabe gesendet.",
  startClaimed:
    "Dieser Browser hat Ihren Stimmzettel nicht abgegeben. Wenn Sie auf einem anderen Gerät abgestimmt haben, zählt jener Stimmzettel.",
  onYourBallot: "Auf Ihrem Stimmzettel",
  yourClass: "Sie stimmen in dieser Gruppe ab:",
  weighted: "Ihr Stimmzettel hat ein Gewicht von {n} Stimmen.",
  openVotesTitle: "Ihre Stimme bleibt vielleicht nicht geheim",
  openVotesText:
    "Ihr Stimmzettel wird mit denen nur weniger Mitglieder ausgezählt, und alle werden ohne Namen veröffentlicht. Das Ergebnis kann daher verraten, wie Sie abgestimmt haben.",
  fewTitle: "Erst wenige Stimmen: Ist meine geheim?",
  fewText:
    "Stimmzettel in der Gruppe, mit der Ihrer ausgezählt wird: {n}. Wenn bis zum Ende nur wenige hinzukommen, kann das veröffentlichte Ergebnis verraten, wie Sie abgestimmt haben.",
  fewAdvice:
    "Jemand muss anfangen, und das schadet nicht, sobald andere folgen. Wenn Sie lieber warten, sehen Sie später noch einmal nach.",
  start: "Auf einem geteilten Gerät beginnen",
  startOwn: "Auf meinem eigenen Gerät beginnen",
  sharedHelp: "Ein geteiltes Gerät sperrt diese Seite, sobald Sie sie nicht mehr benutzen.",
  ownDevice: "Das ist mein eigenes Gerät: Die Seite nicht sperren, wenn ich sie verlasse",
  idleTitle: "Sind Sie noch da?",
  idleText:
    "Dieses Gerät wird vielleicht geteilt. Wenn es weitere {n} Sekunden niemand benutzt, sperrt sich die Seite, damit niemand sonst Ihren Stimmzettel sieht.",
  idleStay: "Ich bin noch da",

  contestOf: "Teil {n} von {total}",
  resumed: "Willkommen zurück. Ihre Auswahl ist unverändert.",
  marksGone:
    "Die frühere Auswahl wurde entfernt, weil andere dieses Gerät mitbenutzen könnten. Bitte wählen Sie erneut aus.",
  resumedChanged:
    "Willkommen zurück. Eine Person, die Sie ausgewählt hatten, kandidiert nicht mehr und wurde aus Ihrer Auswahl entfernt.",
  rankHelp: "Wählen Sie die Namen in Ihrer Wunschreihenfolge. Um einen zu entfernen, wählen Sie ihn erneut.",
  rankAny: "Reihen Sie so viele, wie Sie möchten.",
  seatsToFill: "Zahl der Gewählten: {n}.",
  answersHelp: "Wählen Sie die Antworten, die Sie unterstützen.",
  mostMarks: "Sie dürfen höchstens {n} auswählen.",
  leastMarks: "Wählen Sie mindestens {n} aus, oder lassen Sie diesen Teil leer.",
  tooFew: "Sie haben bei „{name}“ zu wenige ausgewählt.",
  reopen: "Neue Kandidaturen zulassen",
  reopenHelp: "Damit verlangen Sie neue Kandidaturen. Jeder Sitz, der darauf entfällt, bleibt unbesetzt.",
  limitLeast: "Für „{tag}“ reservierte Sitze: {n}.",
  limitMost: "Höchstzahl der Sitze für „{tag}“: {n}.",
  linked: "Wer bei „{name}“ gewählt wird, wird hier übergangen.",
  howCounted: "So wird ausgezählt",
  quickTitle: "Schnell abstimmen",
  quickText:
    "Die Veranstalter geben Empfehlungen. Sie können sie überall eintragen lassen, wo Sie nichts ausgewählt haben. Danach sehen Sie Ihren ganzen Stimmzettel und können ihn vor der Abgabe ändern.",
  quickDo: "Empfehlungen eintragen",
  aboutStv:
    "Jeder Stimmzettel zählt für die Person auf Platz 1. Er geht nur dann an die nächsten Plätze weiter, wenn sie mehr Stimmen hat als nötig oder zu wenige, um zu gewinnen.",
  aboutScottish:
    "Es gelten die Regeln der schottischen Kommunalwahlen: Alle Stimmzettel einer gewählten Person geben deren überzählige Stimmen anteilig weiter.",
  aboutMeek:
    "Es gelten die Regeln nach Meek: Eine gewählte Person behält von jedem Stimmzettel, der sie erreicht, gerade genug und gibt den Rest weiter.",
  aboutErs97:
    "Es gelten die Regeln der Electoral Reform Society von 1997: Die Stimmzettel, die eine gewählte Person zuletzt erreicht haben, geben die überzähligen Stimmen weiter.",
  aboutApproval: "Jedes Häkchen ist eine Stimme, und die meisten Stimmen gewinnen.",
  aboutLimits: "Die Auszählung übergeht eine Person, deren Wahl gegen eine Vorgabe für die Sitze verstoßen würde.",
  aboutDeclaredTie:
    "Ein Gleichstand am Ende wird nicht ausgelost. Er wird bekannt gegeben und nach den Regeln der Organisation entschieden.",
  motionsTitle: "Anträge",
  ballotTitle: "Ihr Stimmzettel",
  motionsHelp: "Wählen Sie zu jedem eine Antwort.",
  clearAnswer: "Meine Antwort löschen",
  answeredCount: "Beantwortet: {n} von {total}.",
  approveHelp: "Wählen Sie die Personen, die Sie unterstützen.",
  motionHelp: "Wählen Sie eine Antwort.",
  motionMajority:
    "Der Antrag braucht mindestens {share} aller Stimmen dafür und dagegen. Enthaltungen zählen für keine Seite.",
  motionQuorum: "Nötig ist außerdem diese Mindestbeteiligung der Mitglieder: {n}.",
  withdrawnList: "Kandidatur zurückgezogen: {names}.",
  changedTitle: "Ihr Stimmzettel hat sich geändert",
  changedText: "Diese Seite hat ihn nicht abgegeben. Prüfen Sie Ihre Auswahl noch einmal.",
  changedEarly: "Prüfen Sie Ihre Auswahl, bevor Sie ihn abgeben.",
  changedWithdrawal: "Wer nicht mehr kandidiert, wird aus Ihrer Auswahl entfernt.",
  changedBack:
    "Der Server der Wahl wurde wiederhergestellt, und eine frühere Änderung am Stimmzettel gilt vielleicht nicht mehr.",
  changedRead: "Ich habe das gelesen",
  changedLateTitle: "Der Stimmzettel hat sich nach Ihrer Abgabe geändert",
  changedLateText: "Ihr Stimmzettel zählt, wie alle, die vor dieser Änderung abgegeben wurden.",
  changedLateWithdrawal:
    "Wer nicht mehr kandidiert, wird bei der Auszählung übergangen. Ihre übrige Auswahl bleibt gültig.",
  shuffled: "Jedes Mitglied sieht die Kandidierenden in einer anderen Reihenfolge.",
  candidates: "Kandidierende",
  statement: "Vorstellung",
  statementOf: "Vorstellung von {name}",
  yourRanking: "Ihre Rangfolge",
  rankingEmpty: "Noch niemand. Hier erscheint, wen Sie auf Platz 1 setzen.",
  rankingHelp: "Um eine Person zu verschieben, ändern Sie ihre Nummer.",
  rankedCount: "Ihre Rangfolge ({n})",
  placeOf: "Platz von {name}",
  rankedAs: "{name}, Platz {n}",
  remove: "{name} entfernen",
  nowRanked: "{name} steht jetzt auf Platz {n}.",
  nowRemoved: "{name} steht nicht mehr in der Rangfolge.",
  chosenCount: "Gewählt: {n} von bis zu {total}.",
  tooMany: "Mehr können Sie nicht auswählen. Nehmen Sie zuerst eine Auswahl zurück.",
  clear: "Meine Auswahl löschen",
  cleared: "Ihre Auswahl ist gelöscht.",
  undo: "Rückgängig",
  undone: "Ihre letzte Änderung ist zurückgenommen.",
  next: "Weiter",
  toReview: "Zur Übersicht",
  closesIn: "Die Abstimmung endet in {time}",
  closesSoon: "Ihr Stimmzettel zählt nur, wenn Sie ihn vor dem Ende abgeben.",
  closesByHand: "Die Wahlleitung kann die Abstimmung jederzeit beenden.",
  closingTitle: "Die Abstimmung endet gerade",
  closingText: "Sie können noch abstimmen. Geben Sie Ihren Stimmzettel jetzt ab.",
  reserveTitle: "Auf einem anderen Gerät abschließen?",
  reserveText:
    "Wenn Sie Ihren Stimmzettel jetzt reservieren, können Sie ihn noch bis zu {time} nach dem Ende abgeben. Dazu brauchen Sie dann diesen Browser oder Ihren Notfallcode: Ohne eines von beiden können Sie nicht abstimmen.",
  reserveDo: "Meinen Stimmzettel jetzt reservieren",
  inTime:
    "Sie sind rechtzeitig da. In diesem Browser können Sie Ihren Stimmzettel noch bis zu {time} nach dem Ende abgeben.",
  graceLeft: "Verbleibende Zeit: {time}.",
  extendedByOfficer: "Die Wahlleitung hat die Abstimmung bis {time} verlängert.",
  extendedForOutage:
    "Die Abstimmung wurde bis {time} verlängert, weil zeitweise keine Stimmzettel gespeichert werden konnten.",
  extendedForEntrance:
    "Die Abstimmung wurde bis {time} verlängert, weil sich Mitglieder zeitweise nicht anmelden oder ihren Stimmzettel nicht öffnen konnten.",
  welcomeClosing:
    "Wenn Sie Ihren Stimmzettel vor dem Ende in diesem Browser geöffnet oder ihn reserviert haben, bleibt Ihnen kurz Zeit, ihn abzugeben. Geben Sie dazu Ihren Code ein.",

  reviewTitle: "Prüfen Sie Ihren Stimmzettel",
  notCast: "Ihr Stimmzettel ist noch nicht abgegeben",
  notCastText: "Nach der Abgabe lässt er sich nicht mehr ändern.",
  notCastHere: "Dieser Browser hat Ihren Stimmzettel nicht abgegeben",
  notCastHereText:
    "Prüfen Sie Ihre Auswahl, und geben Sie ihn dann ab. Wenn Sie schon auf einem anderen Gerät abgestimmt haben, bleibt es bei jenem Stimmzettel, und Sie sehen seinen Beleg.",
  change: "Ändern",
  changeContest: "Ändern: {name}",
  blank: "Leer gelassen",
  blankWarning: "Sie haben einen Teil Ihres Stimmzettels leer gelassen",
  blankConfirm: "Ich möchte ihn leer lassen",
  blankUnconfirmed: "Bestätigen Sie, dass Sie ihn leer lassen möchten, oder ändern Sie Ihre Auswahl.",
  cast: "Stimmzettel abgeben",
  encrypting: "Ihr Stimmzettel wird versiegelt…",
  claiming: "Ihr Stimmzettel wird reserviert…",
  claimed:
    "Ihr Stimmzettel ist reserviert und zählt nur, wenn Sie ihn abgeben. Tun Sie das in diesem Browser, oder nehmen Sie Ihren Notfallcode mit.",
  recoveryTitle: "Auf einem anderen Gerät abschließen",
  recoveryText:
    "Falls sich diese Seite schließt, bevor Sie einen Beleg haben, verwenden Sie Ihr Schreiben erneut in diesem Browser. Überall sonst brauchen Sie zum Abschließen zusätzlich diesen Code. Halten Sie ihn geheim.",
  recoveryCode: "Notfallcode",
  backupWanted: "Eine Sicherungsdatei speichern, falls die Abgabe unterbrochen wird",
  backupSaved: "Die Seite hat eine Sicherungsdatei gespeichert, falls dieser Browser Ihre Reservierung vergisst.",
  recoveryNoReceipt: "Das ist kein Beleg. Sie brauchen die Datei nur, wenn Ihre Stimmabgabe unterbrochen wird.",
  recoveryFile: "Sicherung für eine unfertige Stimmabgabe",
  recoveryDownload: "Als Datei speichern",
  elsewhereTitle: "Habe ich auf einem anderen Gerät abgestimmt?",
  elsewhereText:
    "Der Server, der Ihren Stimmzettel sucht, kann erfahren, welcher versiegelte Stimmzettel Ihrer ist, aber nie, wie Sie abgestimmt haben.",
  elsewhereDo: "Meinen Stimmzettel suchen",
  elsewhereNone: "Das öffentliche Protokoll enthält keinen Stimmzettel von Ihnen.",
  slotUnknown: "Zu wenige Server haben geantwortet. Versuchen Sie es gleich noch einmal.",
  copy: "Kopieren",
  copied: "Kopiert.",
  copyLeft: "Die Zwischenablage enthält vielleicht noch einen Prüfcode, der eine Stimme verrät.",
  copyEmpty: "Zwischenablage leeren",
  copyYourself: "Der Text ist markiert. Kopieren Sie ihn mit Ihrem Browser.",
  backToReview: "Zurück zur Übersicht",
  castingTitle: "Ihr Stimmzettel wird abgegeben…",
  castingText: "Lassen Sie diese Seite bis zum Beleg offen, meist unter {n} Sekunden.",
  queueLead: "Gerade stimmen viele Mitglieder ab, deshalb sind Sie in einer Warteschlange.",
  queueBusy: "Warten, bis Sie an der Reihe sind",
  queueText:
    "Ihr Stimmzettel ist noch nicht abgegeben. Lassen Sie diese Seite offen. Er wird abgegeben, sobald Sie an der Reihe sind.",
  castingAsk: "Die Seite prüft, ob die Server Ihren Stimmzettel speichern können",
  castingClaim: "Ihr Stimmrecht wird bestätigt",
  castingWait: "Kurze Pause, damit Ihre Stimme geheim bleibt",
  castingSend: "Ihr Stimmzettel wird gesendet",
  castingSlow: "Das dauert länger als üblich",
  castingStalled:
    "Es ist nicht bestätigt, dass Ihr Stimmzettel gespeichert ist. Die Wahlserver sind ausgefallen oder ausgelastet, oder diese Seite erreicht sie nicht. Sie versucht es weiter, und Ihr Stimmzettel kann nicht doppelt zählen. Wenn sich auch andere Websites nicht öffnen, prüfen Sie Ihre Verbindung.",
  castingOffline:
    "Es ist nicht bestätigt, dass Ihr Stimmzettel gespeichert ist, denn dieses Gerät ist offline. Verbinden Sie es wieder, dann macht die Seite weiter. Ihr Stimmzettel kann nicht doppelt zählen.",
  castingClosed:
    "Die Abstimmung ist beendet, und diese Seite hat keinen Beleg. Ihr Stimmzettel kann trotzdem rechtzeitig angekommen sein.",
  castingAnothers:
    "Diese Seite gibt zuerst einen Stimmzettel ab, den jemand hier begonnen hat. Bitte lassen Sie sie offen.",
  castingOther:
    "„Stimmzettel abgeben“ wurde zuerst in einem anderen Tab gedrückt, mit einer anderen Auswahl. Abgegeben wird jener Stimmzettel, nicht die Auswahl, die Sie hier gesehen haben.",
  savedText: "Danke für Ihre Stimme. Ihr Stimmzettel wird gezählt.",
  sameText:
    "Er wurde in einem anderen Tab abgegeben, mit der Auswahl, die Sie hier zuletzt gesehen haben, und wird gezählt. Er hat die Kennung, die der andere Tab gezeigt hat.",
  earlierTitle: "Sie haben bereits abgestimmt",
  earlierText: "Ihr Stimmzettel ist gespeichert und lässt sich nicht mehr ändern. Hier ist sein Beleg.",
  olderText:
    "Ein Stimmzettel, den Sie früher abgegeben haben, ist gespeichert, und nur er zählt. Was Sie später in einem anderen Tab ausgewählt haben, zählt nicht.",
  otherText:
    "Ein Stimmzettel, den Sie früher abgegeben haben, ist gespeichert, und nur er zählt. Die Auswahl, die Sie hier zuletzt gesehen haben, zählt nicht.",
  unknownText:
    "Ein Stimmzettel, den Sie früher abgegeben haben, ist gespeichert, und nur er zählt. Diese Seite kann ihn nicht einsehen und weiß daher nicht, ob er dieselbe Auswahl enthält, die Sie hier getroffen haben.",
  yourReceipt: "Ihr Beleg",
  receiptText: "Vollständiger Text des Belegs",
  downloadReceipt: "Beleg herunterladen",
  print: "Drucken",
  checkTitle: "Stimme prüfen",
  checkByLetter:
    "Wenn Sie möchten, können Sie nachsehen, ob der gespeicherte Stimmzettel Ihre Auswahl enthält. Öffnen Sie den Prüflink in Ihrem Schreiben, möglichst auf einem zweiten Gerät, und geben Sie dort diesen Code ein.",
  checkByAddress:
    "Wenn Sie möchten, können Sie nachsehen, ob der gespeicherte Stimmzettel Ihre Auswahl enthält. Öffnen Sie die Wahlseite auf einem zweiten Gerät, wählen Sie „Stimme prüfen“, und geben Sie dort diesen Code ein.",
  checkCode: "Prüfcode",
  checkCodeShow: "Meinen Prüfcode anzeigen",
  checkCodeCare:
    "Dieser Code zeigt allen, die ihn haben, Ihre Stimme. Behalten Sie ihn also für sich. Er steht nicht auf Ihrem Beleg und ist weg, sobald Sie diese Seite schließen oder sperren.",
  pinNote: "Falls sich die Seite sperrt, können Sie mit der PIN {pin} Ihre Stimme trotzdem prüfen.",
  pinAsk: "Geben Sie die PIN ein, die über „Stimmzettel abgeben“ stand",
  pinWrong: "Das ist nicht Ihre PIN. Sie haben insgesamt drei Versuche.",
  checkCodeAgain:
    "Um Ihren Prüfcode wieder zu sehen, gehen Sie jetzt zum Anfang und geben Sie den Code aus jedem Ihrer Schreiben ein.",
  checkCodeGoneTitle: "Wo ist mein Prüfcode?",
  checkMissingTitle: "Ich habe keinen Prüfcode",
  checkMissingText:
    "Ein Prüfcode zeigt eine Stimme. Deshalb behält ihn nur der Tab, der den Stimmzettel abgegeben hat, und nur kurz. Ohne ihn lässt sich Ihre Stimme nicht prüfen, aber Ihr Stimmzettel bleibt gespeichert.",
  checkNeverOffered:
    "Melden Sie sich nur dann bei der Wahlleitung, wenn Sie von der Abgabe bis zum Beleg auf der Seite geblieben sind und sie Ihnen keinen Code zeigen wollte.",
  checkHelp:
    "Geben Sie den Prüfcode ein, der Ihnen mit dem Beleg gezeigt wurde, um die Auswahl auf Ihrem gespeicherten Stimmzettel zu sehen.",
  checkHelpUnlinked: "Geben Sie einen Wahlcode aus Ihrem Schreiben ein, dazu den Prüfcode zu Ihrem Beleg.",
  checkHelpLink:
    "Der Prüflink in Ihrem Schreiben ist sicherer, denn er führt zu einer anderen Adresse als beim Abstimmen.",
  checkCodeLength: "Ein Prüfcode hat 40 Buchstaben und Ziffern. Prüfen Sie, ob ein Zeichen fehlt oder doppelt ist.",
  checkCodeChecksum: "Das ist kein Prüfcode dieser Wahl. Vergleichen Sie ihn mit dem, der Ihnen gezeigt wurde.",
  checkPrivacyTitle: "Wer kann meine Stimme sehen, wenn ich sie prüfe?",
  checkPrivacyText:
    "Diese Seite sendet Ihre Codes an niemanden. Wer ihre Adresse betreibt, könnte sie aber verändern und so erfahren, wer Sie sind und wie Sie abgestimmt haben. Um das zu vermeiden, prüfen Sie mit einer Kopie dieser Seite auf Ihrer eigenen Festplatte, die Sie aus vertrauenswürdiger Hand haben, oder mit dem Befehl „hustings check“.",
  checkAsking: "Ihr Stimmzettel wird geholt…",
  checkedTitle: "Ihr gespeicherter Stimmzettel enthält diese Auswahl",
  checkedText:
    "Wenn es Ihre Auswahl ist, ist alles in Ordnung. Wenn nicht, wurde Ihre Stimme verändert: Melden Sie das der Wahlleitung.",
  checkFailedTitle: "Die Prüfung ist fehlgeschlagen: Bitte melden Sie das",
  checkFailedText:
    "Sie haben den Code richtig eingegeben, aber er führt zu keinem Stimmzettel von Ihnen. Ihre Stimme wurde vielleicht verändert. Vergewissern Sie sich, dass Sie Ihr eigenes Schreiben verwendet haben, und sagen Sie dann der Wahlleitung, wo Sie abgestimmt haben.",
  uncheckedTitle: "Nicht geprüft: Bitte melden Sie das",
  uncheckedText:
    "Wenn Sie den Code genau abgeschrieben haben, verbirgt die Seite, von der er stammt, vielleicht eine veränderte Stimme. Sagen Sie der Wahlleitung, wo Sie abgestimmt haben.",
  checkBroken:
    "Ihre Stimme ist noch nicht geprüft, weil die Server Ihren Stimmzettel nicht herausgegeben haben. Öffnen Sie den Prüflink später noch einmal.",
  forget: "Beenden und dieses Gerät bereinigen",
  forgetAskTitle: "Ihren Beleg löschen?",
  forgetAskText:
    "Sie haben ihn nicht heruntergeladen, und Ihr Schreiben bringt ihn nicht zurück. Ihr Stimmzettel bleibt gespeichert.",
  forgetAnyway: "Ohne Herunterladen löschen",

  earlyTitle: "Die Abstimmung hat noch nicht begonnen",
  earlyText:
    "Ihr Code steht im Wählerverzeichnis. Kommen Sie wieder, wenn die Abstimmung beginnt, oder lassen Sie diese Seite offen. Sie zeigt es Ihnen dann an.",
  earlyRead: "Den Stimmzettel lesen",
  earlyClaimTitle: "Optional: später und privater abstimmen",
  earlyClaimText:
    "Für mehr Vertraulichkeit können Sie Ihren Stimmzettel jetzt reservieren und erst Tage später abgeben. Dazu brauchen Sie dann diesen Browser oder Ihren Notfallcode: Ohne eines von beiden können Sie nicht abstimmen.",
  earlyClaimStart: "Meinen Notfallcode anzeigen",
  earlyClaimWritten: "Ich habe ihn notiert",
  earlyClaimType: "Geben Sie aus Ihrer Notiz die 8 Zeichen ein, die oben fehlen",
  earlyClaimDo: "Meinen Stimmzettel reservieren",
  recoveryBad: "Das ist nicht der richtige Notfallcode. Vergleichen Sie ihn mit Ihrer Notiz.",
  closedTitle: "Die Abstimmung ist beendet",
  closedText: "Es können keine Stimmzettel mehr abgegeben werden, und dieser Browser hat keinen für Sie abgegeben.",
  closedElsewhere:
    "Wenn Sie Ihren Stimmzettel vor dem Ende in einem anderen Browser oder über einen anderen Link geöffnet haben, können Sie ihn dort vielleicht noch abgeben. Versuchen Sie es sofort.",
  lostTitle: "Ihr hier abgegebener Stimmzettel ging verloren und wird nicht gezählt",
  lostText:
    "Der Server der Wahl hat Stimmzettel verloren, deshalb muss die Wahl wiederholt werden. Informieren Sie die Wahlleitung, und warten Sie auf einen neuen Wahlcode.",
  lateText: "Die Abstimmung endete, bevor dieser Stimmzettel ankam. Er wurde nicht gespeichert und wird nicht gezählt.",
  lateClaimedText:
    "Die Abstimmung endete, bevor der Stimmzettel aus diesem Browser ankam. Wenn Sie auf einem anderen Gerät abgestimmt haben, ist jener Stimmzettel gespeichert und zählt.",
  seeResult: "Die Auszählung auf der Ergebnisseite verfolgen",
  usedTitle: "Ihr Code wurde bereits verwendet",
  usedText:
    "Wenn Sie einen Beleg gesehen haben, ist Ihr Stimmzettel gespeichert, und Sie müssen nichts mehr tun. Ohne Beleg ist er vielleicht nicht gespeichert. Damit Ihre Stimme geheim bleibt, kann diese Seite ihn nicht anhand Ihres Codes suchen.",
  usedClosedText:
    "Die Abstimmung ist beendet. Wenn Sie einen Beleg gesehen haben, wird Ihr Stimmzettel mitgezählt. Ohne Beleg ist das nicht sicher.",
  restoredText:
    "Der Server der Wahl wurde wiederhergestellt und hat vielleicht Stimmzettel verloren. Prüfen Sie Ihren Beleg auf der Ergebnisseite, und verwenden Sie Ihr neuestes Schreiben.",
  usedChoices: "Die Auswahl in diesem Browser wurde nicht abgegeben und zählt nicht.",
  usedUnfinishedTitle: "Ich war noch nicht fertig oder brauche meinen Beleg",
  usedUnfinished:
    "Öffnen Sie den Link aus Ihrem Schreiben erneut in dem Browser, den Sie benutzt haben. Oder geben Sie hier Ihren Notfallcode ein, um Ihren Beleg zu sehen oder die Abgabe abzuschließen. Fehlt beides, kann niemand Ihre Stimmabgabe abschließen oder zurücksetzen.",
  usedNotYouTitle: "Das war nicht ich",
  usedNotYou:
    "Informieren Sie sofort die Wahlleitung. Sagen Sie, dass die Verwendung Ihres Codes die Nummer {n} im öffentlichen Protokoll hat. Ein Beleg hat eine andere Nummer.",
  oldCodeTitle: "Dieser Code wurde ersetzt",
  oldCodeText:
    "Es wurde nichts abgegeben. Für Sie wurde ein neuer Code ausgestellt. Verwenden Sie Ihr neuestes Schreiben.",
  notOnRollTitle: "Dieser Code steht nicht im Wählerverzeichnis",
  notOnRollText:
    "Es wurde nichts abgegeben. Prüfen Sie, ob es Ihre eigenen Schreiben für diese Wahl sind, oder fragen Sie deren Absender.",
  faultTitle: "Der Fehler liegt bei den Wahlservern",
  faultText:
    "Die Antworten der Server haben die Prüfungen der Seite nicht bestanden, und Sie haben keinen Beleg. Versuchen Sie es später erneut, und informieren Sie die Wahlleitung.",
  excessText:
    "Mit Ihrem enthält das öffentliche Protokoll mehr Stimmzettel, als Mitglieder mit der Stimmabgabe begonnen haben. Das beweist, dass einige gefälscht sind, deshalb kann kein Stimmzettel gezählt werden. Das ist nicht Ihre Schuld. Informieren Sie die Wahlleitung.",
  tryAgain: "Erneut versuchen",
  storageTitle: "Dieser Browser kann Ihren Fortschritt nicht speichern",
  storageText:
    "Die Seite hat angehalten, damit Ihre Stimme nicht verloren gehen kann. Erlauben Sie Websitedaten und versuchen Sie es erneut, oder öffnen Sie den Link aus Ihrem Schreiben in einem anderen Browser.",
  randomTitle: "Dieser Browser kann Ihre Stimme nicht geheim halten",
  randomText:
    "Er kann Ihren Stimmzettel nicht sicher versiegeln, deshalb hat die Seite angehalten. Verwenden Sie einen aktuellen Browser.",
  brokenTitle: "Etwas ist schiefgegangen",
  brokenText:
    "Sie haben noch keinen Beleg. Versuchen Sie es erneut: Die Seite macht an derselben Stelle weiter, und kein Stimmzettel kann doppelt zählen.",
};
