import type { BoardMessages } from "./en.ts";

/** The text that only the board page has, in German. It is model-translated. */
export const de: BoardMessages = {
  phaseLabel: "Stand der Wahl",
  phaseSetup: "Vorbereitung",
  phaseVoting: "Abstimmung läuft",
  phaseClosing: "Letzter Aufruf",
  phaseMixing: "Auszählung",
  phaseFinal: "Ergebnis",
  canVote: "Die Mitglieder können jetzt abstimmen",
  overdueText:
    "Die Schlusszeit ist vorbei. Der letzte Aufruf kommt gleich, sobald die Server alle bedient haben, die rechtzeitig begonnen haben.",
  cannotVote: "Zurzeit kann kein Mitglied abstimmen",
  someCannotVote: "Zurzeit können manche Mitglieder nicht abstimmen",
  cannotVoteText:
    "Einige Wahlserver sind ausgefallen oder überlastet. Stimmzettel, für die es einen Beleg gibt, sind sicher. Mehr dazu steht unten bei: {names}.",
  dueToClose: "Geplantes Ende",
  closedAt: "Beendet, laut einem Server",
  lastCallText:
    "Dies ist der letzte Aufruf. Niemand kann mehr mit der Stimmabgabe beginnen. Wer den Stimmzettel rechtzeitig geöffnet hat, hat {time} Zeit. Dann endet die Abstimmung.",
  mixingText:
    "Die Abstimmung ist beendet. Die versiegelten Stimmzettel werden gemischt und dann geöffnet. Das Ergebnis erscheint, sobald jeder Schritt geprüft ist.",
  extendedText: "Die Wahlleitung hat die Abstimmung verlängert. Ursprünglich geplantes Ende: {time}.",
  stoppedText:
    "Die Wahlleitung hat die Abstimmung von Hand beendet, wie es die Regeln dieser Wahl erlauben. Ursprünglich geplantes Ende: {time}.",
  heldOpenText:
    "Die Frist ist abgelaufen, aber eine Störung hat Mitglieder am Abstimmen gehindert. Die Abstimmung bleibt offen, bis sie genug Zeit hatten.",
  heldGraceText:
    "Die Frist ist abgelaufen, aber eine Störung hat Mitglieder am Abstimmen gehindert. Sie ist behoben, und die Abstimmung bleibt offen, um ihnen Zeit zu geben.",
  heldPastText:
    "Die Abstimmung blieb länger offen, um die Zeit auszugleichen, in der Mitglieder nicht abstimmen konnten.",
  endedText: "Es wurde angeordnet, die Abstimmung zu beenden, ohne das Ende einer Störung abzuwarten.",
  boardStale:
    "Die Wahlserver antworten gerade nicht. Vielleicht sind sie ausgefallen, oder dieses Gerät ist offline. Die Seite versucht es weiter. Was sie zeigt, kann veraltet sein.",
  forgedText:
    "Das öffentliche Protokoll enthält mehr Stimmzettel, als Mitglieder mit der Stimmabgabe begonnen haben. Das beweist, dass Stimmzettel gefälscht wurden.",
  riskTitle: "Einige Stimmzettel mit Beleg könnten fehlen",
  riskText:
    "Ein Betreiber hat einen Server neu gestartet, ohne Nachweis, dass er alle Stimmzettel enthielt ({time}). Wenn Sie abgestimmt haben, prüfen Sie unten Ihren Beleg.",
  riskStatedText:
    "Die Wahl wurde umgezogen oder aktualisiert. Ihr Betreiber hat erklärt, dass kein Stimmzettel zurückblieb.",
  forgedReportTitle: "Ein Server meldet gefälschte Stimmzettel",
  forgedReportText:
    "Ihm zufolge enthält das öffentliche Protokoll mehr Stimmzettel, als Mitglieder mit der Stimmabgabe begonnen haben. Dann kann diese Wahl kein Ergebnis haben. Sagen Sie es der Wahlleitung. Ob es stimmt, erfahren Sie unten bei „Die Wahl selbst prüfen“.",
  changesTitle: "Änderungen durch die Wahlleitung",
  changeRoll:
    "Das Wählerverzeichnis wurde nach seiner Freigabe geändert. Alle, die es führen, haben zugestimmt. Aufgenommene Mitglieder: {added}. Gestrichene Mitglieder: {struck}.",
  waitingFor: "Es wird gewartet auf: {names}",
  meetingResults:
    "Dies ist eine Versammlung. Die Versammlungsleitung verkündet jedes Ergebnis, und die Niederschrift nennt sie alle. Danach lässt sich jede Abstimmung und jeder Beleg mit dem Befehl „hustings verify“ prüfen.",
  goVote: "Zur Stimmabgabe",
  turnout: "Beteiligung",
  members: "Mitglieder",
  credentials: "Stimmabgabe begonnen",
  beganOnline: "Online-Stimmabgabe begonnen",
  ballots: "Abgegebene Stimmzettel",
  turnoutNone: "Das Diagramm beginnt mit der Abstimmung.",
  turnoutChart: "Die Zahl der Stimmzettel stieg von {from} ({start}) auf {to} ({end}).",
  stampedText:
    "Diese Mitglieder haben rechtzeitig begonnen und nach dem letzten Aufruf abgeschlossen. Sie sind hier nach der Organisation gezählt, die das bestätigt hat.",
  turnoutSource: "Diese Zahlen stammen von einem einzigen Server. Eine Prüfung der ganzen Wahl bestätigt die Summen.",
  replicas: "Server, die das Protokoll führen",
  replicasAsking: "Die Wahlserver werden gefragt…",
  replicasUnreached:
    "Dieses Gerät erreicht gerade keinen von ihnen. Das heißt nicht, dass mit dem Protokoll etwas nicht stimmt.",
  replicasAgree: "Server, die dasselbe unterschriebene Protokoll zeigen: {n} von {total}.",
  replicasFork:
    "Die Server haben zwei verschiedene Protokolle unterschrieben, was nie geschehen darf. Sagen Sie es der Wahlleitung, und lesen Sie unten „Die Wahl selbst prüfen“.",
  replicaAgrees: "Stimmt überein",
  replicaDown: "Keine Antwort",
  replicaUnproved: "Nicht bestätigt",
  entries: "Vermerke: {n}",
  mixers: "Server, die die Stimmzettel mischen",
  mixersHelp:
    "Nach dem Ende mischt jeder der Reihe nach alle Stimmzettel. Ist auch nur einer ehrlich, bleibt jede Stimme geheim.",
  stageWaiting: "Wartet",
  stageShuffling: "Mischt",
  stageChecking: "Wird geprüft",
  stageShuffled: "Gemischt",
  stageDecrypting: "Öffnet die Stimmzettel",
  stageDecrypted: "Fertig",
  mixerRejected: "Als falsch verworfen: {n}",
  mixerRejectedText:
    "Was die Prüfung nicht besteht, wird verworfen und neu gemacht. Das verzögert das Ergebnis, kann es aber nicht ändern.",
  mixerUnreachable:
    "Einer dieser Server antwortet nicht. Jeder Stimmzettel ist sicher, aber zum Öffnen braucht es sie alle. Das Ergebnis wartet deshalb, bis er zurück ist.",
  custodiansStandIn:
    "Kommt er nie zurück, können die Treuhänder einspringen, die die Ersatzschlüssel dieser Wahl verwahren.",
  clubTitle: "Ein einziger Rechner hat alle Schlüssel",
  clubText:
    "Diese Wahl hat nur einen Server jeder Art, wie bei einem Verein. Wer sie kontrolliert, könnte erfahren, wie Mitglieder gestimmt haben, Stimmzettel hinzufügen oder Mitglieder am Abstimmen hindern. Trotzdem können alle prüfen, dass das Ergebnis die Auszählung der Stimmzettel im Protokoll ist.",
  issuers: "Server, die das Stimmrecht bestätigen",
  issuersHelp: "Sie erlauben jedem Mitglied einen Stimmzettel, ohne ihn zu sehen. Zum Abstimmen nötig: {n}.",
  intakes: "Server, die Stimmzettel annehmen",
  intakesHelp: "Sie bringen versiegelte Stimmzettel ins öffentliche Protokoll. Zum Abstimmen nötig: {n}.",
  serviceUp: "In Betrieb",
  serviceDown: "Außer Betrieb",
  serviceUnknown: "Zurzeit unbekannt",
  slotTitle: "Wurde mein Code benutzt?",
  slotHelp: "Der Code bleibt auf diesem Gerät. Nur sein Platz im Wählerverzeichnis wird abgefragt.",
  slotClaimed:
    "Mit diesem Code wurde eine Stimmabgabe begonnen. Nur ein Beleg zeigt, dass danach ein Stimmzettel gespeichert wurde. Waren Sie es nicht, sagen Sie es der Wahlleitung, und nennen Sie Nummer {n} im öffentlichen Protokoll.",
  slotFree: "Niemand hat diesen Code benutzt. Mit ihm wurde also kein Stimmzettel abgegeben.",
  verifyTitle: "Die Wahl selbst prüfen",
  verifyHelp:
    "Alle können jeden Schritt im öffentlichen Protokoll prüfen und nachzählen, ohne einem Server zu vertrauen. Auf einem Computer mit dem Programm Hustings geht das mit diesem Befehl:",
  verifyHere: "In diesem Browser prüfen",
  verifyHereHelp:
    "Sobald es ein Ergebnis gibt, kann auch diese Seite unabhängig prüfen. Das eignet sich für bis zu einige tausend Stimmzettel.",
  verifyRunning: "Das Protokoll wird geprüft…",
  verifyStop: "Abbrechen",
  verifyGood:
    "In diesem Browser geprüft: Jede Prüfung ist bestanden, und die Nachzählung stimmt überein. Stimmzettel: {n}.",
  verifyOnline:
    "In diesem Browser geprüfte Online-Stimmzettel: {n}. Jede Prüfung ist bestanden, und die Nachzählung stimmt überein.",
  verifyNotPaper:
    "Papierstimmzettel, die nur bestätigt und nicht geprüft sind: {n}. Sie beruhen auf dem Wort derer, die das Wählerverzeichnis führen. Keine Prüfung kann zeigen, dass die Mitglieder sie so ausgefüllt haben.",
  verifyPaired:
    "In diesem Browser geprüft: Die Nachzählung stimmt überein, aber nicht für jeden Server ist das Mischen einzeln bewiesen. Stimmzettel: {n}.",
  verifyListMissing: "Die Liste zwischen {party} und seinem Partner in Urne {box} fehlt.",
  verifyListFalse: "Die Liste zwischen {party} und seinem Partner in Urne {box} ist falsch.",
  verifyUnfinished: "Die Prüfung konnte nicht abgeschlossen werden",
  verifyUnfinishedText:
    "Das zeigt nicht, dass das Protokoll falsch ist. Vielleicht sind die Server ausgefallen, oder dieses Gerät ist offline. Versuchen Sie es erneut, oder führen Sie den Befehl oben auf einem Computer aus.",
  verifyBad: "Das Protokoll hat die Prüfung NICHT bestanden.",
  verifyBadText:
    "Ein Teil des Protokolls hat eine Prüfung nicht bestanden. Verlassen Sie sich deshalb noch nicht auf das Ergebnis. Führen Sie den Befehl oben auf einem Computer aus, der es unabhängig prüft. Scheitert auch das, sagen Sie es der Wahlleitung, und geben Sie ihr die Details unten.",
  verifyDetails: "Technische Details",
  result: "Ergebnis",
  resultSigned: "Diese Zahlen sind unterschrieben",
  signedByMost:
    "Die meisten Server, die das Protokoll führen, haben jeweils jeden Schritt geprüft und die Stimmzettel gezählt, bevor sie unterschrieben haben.",
  signedByOne:
    "Der einzige Server, der das Protokoll führt, hat jeden Schritt geprüft und die Stimmzettel gezählt, bevor er unterschrieben hat.",
  unfinished:
    "Mitglieder, die mit der Stimmabgabe begonnen, aber keinen Stimmzettel in der Auszählung haben: {n}. Das geschieht, wenn ein Mitglied nicht fertig wird oder Server seinen Stimmzettel zurückhalten.",
  unfinishedCaveat:
    "Hätten die Server, die das Stimmrecht bestätigen, gemeinsam betrogen, so hätten sie für ein Mitglied, das nicht fertig wurde, einen Stimmzettel abgeben können, ohne dass das Protokoll es zeigt.",
  unfinishedTooFew:
    "Die Mitglieder, die begonnen haben und nicht fertig wurden ({n}), sind zu wenige, um den Ausgang zu ändern.",
  unfinishedEnough:
    "Der Abstand zeigt nicht, dass die Mitglieder, die begonnen haben und nicht fertig wurden ({n}), zu wenige sind, um ins Gewicht zu fallen.",
  resultListsUnchecked:
    "Diese Wahl nutzt eine ältere Art von Protokoll (Version 3), in der zwei Server ihr Mischen womöglich nur als Paar bewiesen haben. Die Liste zwischen ihnen kann fehlen oder falsch sein, was nur eine Prüfung des ganzen Protokolls zeigt. Diese Seite hat keine abgeschlossen.",
  blankBallots: "Leere Stimmzettel",
  spoiledBallots: "Ungültige Stimmzettel",
  blankBelow: "Leere und ungültige Stimmzettel, auch die auf Papier, sind unten bei jedem Teil gezählt.",
  contestTotals: "Gültig: {valid}. Leer: {blank}.",
  contestSpoiled: "Ungültig: {n}.",
  contestShort: "Davon mit zu kleiner Auswahl: {n}.",
  contestClasses: "Stimmberechtigt sind nur: {names}.",
  contestWeighted:
    "Das sind Zahlen von Stimmzetteln. In den Summen oben zählt jeder Stimmzettel so viele Stimmen, wie sein Mitglied hat.",
  searchTitle: "Ergebnis eines Wahlkreises suchen",
  searchLabel: "Name des Wahlkreises",
  searchCount: "Gefundene Wahlkreise: {n}.",
  searchMore: "Geben Sie mehr vom Namen ein, um die Liste einzugrenzen.",
  searchProved: "Dieser Browser hat geprüft, dass diese Zahlen zum unterschriebenen Ergebnis gehören.",
  searchFailed: "Noch kein Server hat dieses Ergebnis mit einem gültigen Nachweis geliefert. Diese Seite fragt weiter.",
  turnoutByClass: "Beteiligung nach Gruppen von Mitgliedern",
  classWeight: "Stimmen je Mitglied: {n}",
  classVoted: "{n} von {total}",
  resultHeld: "Das Ergebnis wird zurückgehalten bis {time}. Vorher kann niemand die Stimmzettel öffnen.",
  resultHeldClub:
    "Das Ergebnis wird zurückgehalten bis {time}. Vorher könnte nur die Stimmzettel öffnen, wer den Rechner dieser Wahl betreibt.",
  papersAwaited:
    "Bei dieser Wahl gibt es auch Papierstimmzettel. Kein Online-Stimmzettel wird geöffnet, bevor diese nach dem Ende der Abstimmung bestätigt sind.",
  incompleteTitle: "Unvollständiges Ergebnis",
  incompleteText:
    "Die Papierstimmzettel waren bei Fristablauf nicht vollständig eingetragen, deshalb wird keiner gezählt. Dies sind nur die Summen der Online-Stimmen. Mit ihnen ist niemand gewählt und kein Antrag angenommen oder abgelehnt.",
  onlineVotes: "Es wird kein Ausgang festgestellt. Dies sind nur die online abgegebenen Stimmen.",
  onlineFirsts: "Es wird kein Ausgang festgestellt. Dies sind nur die online abgegebenen Erstpräferenzen.",
  papersBy: "Sind die Papierstimmzettel nicht bis {time} eingetragen, wird keiner gezählt, und niemand ist gewählt.",
  onPaper: "Davon auf Papier",
  paperDecided: "Papierstimmzettel haben diesen Ausgang entschieden",
  paperIdle: "Papierstimmzettel haben diesen Ausgang nicht entschieden",
  paperSets:
    "Online-Stimmzettel, die bewiesen sind: {online}. Papierstimmzettel, die auf dem Wort derer beruhen, die das Wählerverzeichnis führen: {paper}.",
  paperApart: "Stimmen online und auf Papier getrennt",
  paperVotes: "{online} online, {paper} auf Papier",
  chairDirected:
    "Stimmen, die der Versammlungsleitung überlassen wurden: {n}. Sie hat „{answer}“ gewählt, und die Summen enthalten diese Stimmen.",
  chairSilent:
    "Stimmen, die der Versammlungsleitung überlassen wurden: {n}. Sie hat nichts bestimmt, also zählen sie als Enthaltungen.",
  slotOnPaper:
    "Niemand hat diesen Code online benutzt, aber im Namen dieses Mitglieds kam ein Papierstimmzettel zurück, und er wird gezählt. Haben Sie keinen geschickt, sagen Sie es der Wahlleitung.",
  slotUnmarked:
    "Niemand hat diesen Code online benutzt, und im Protokoll steht kein Papierstimmzettel für dieses Mitglied. Papierstimmzettel kommen erst nach dem Ende der Abstimmung ins Protokoll.",
  quota: "Quote (reicht zum Sieg): {n}",
  elected: "Gewählt",
  chosen: "Ausgewählt",
  nothingChosen: "Keine Antwort ist ausgewählt.",
  tie: "Die Auszählung endete mit Gleichstand.",
  electedElsewhere: "Anderswo gewählt",
  wonBy: "Erhält einen Sitz",
  electedInOrder: "Gewählt, in dieser Reihenfolge",
  electedLevel:
    "{names} wurden in derselben Runde mit gleich vielen Stimmen gewählt. Niemand von ihnen liegt also vorn.",
  byLot: "(durch Los)",
  nobodyElected: "Niemand ist gewählt.",
  excluded: "Ausgeschieden",
  withdrawn: "Zurückgezogen",
  carried: "Der Antrag ist angenommen",
  lost: "Der Antrag ist abgelehnt",
  lostOnQuorum: "Der Antrag ist abgelehnt, weil zu wenige Mitglieder teilgenommen haben",
  ruleStv: "Gültige Stimmen: {n}.",
  quotaScottish:
    "Die Quote ist {quota}. Wer so viele Stimmen hat, hat einen Sitz sicher, denn die Stimmen reichen nicht dafür, dass mehr Personen sie erreichen, als es Sitze gibt. Dazu teilt man die gültigen Stimmen durch die um eins erhöhte Zahl der Sitze, rundet ab und zählt eins hinzu.",
  approvalLot:
    "{names} lagen gleichauf und konnten nicht alle gewinnen. Das Los, das niemand lenken konnte, fiel auf {drawn}.",
  resultWithdrawn: "Vor dem Ende zurückgezogen und bei der Auszählung übergangen: {names}.",
  resultWithdrawnBlank: "Ein Stimmzettel, der sonst niemanden nennt, zählt als leer.",
  resultUnfilled: "Sitze, die mangels Kandidierender frei bleiben: {n}.",
  quotaFalling:
    "Die Quote ist die Zahl der Stimmen, die für einen Sitz reicht: die Stimmen in der Auszählung, geteilt durch die um eins erhöhte Zahl der Sitze. Sie beginnt bei {quota} und kann sinken, wenn Stimmzettel niemanden mehr nennen.",
  quotaOfAnswers:
    "Die Quote ist die Zahl der Stimmen, die zum Sieg reicht. Sie beginnt bei {quota}. Eine Antwort gewinnt, sobald sie die Quote hat oder die anderen ausgeschieden sind.",
  figuresCut:
    "Die Auszählung rechnet mit neun Nachkommastellen, von denen diese Seite fünf zeigt. Die Quote liegt etwas über der gezeigten Zahl.",
  resultReopened: "Sitze, die frei bleiben und für die neue Kandidaturen zugelassen werden: {n}.",
  resultTied: "Gleichauf: {names}. Die Auszählung entscheidet nicht zwischen ihnen. Noch zu vergebende Plätze: {n}.",
  resultElsewhere: "Dort schon gewählt und in dieser Auszählung übergangen: {names}.",
  quotaPlain: "Quote",
  quotaLimited:
    "Die Quote liegt anfangs bei {quota} Stimmen. Sie reicht nur dann zum Sieg, wenn die Vorgaben einen Sitz übrig lassen.",
  quotaTied: "Wer sie zugleich mit anderen erreicht, kann um den letzten Sitz trotzdem gleichauf liegen.",
  limitHolders: "Zu „{tag}“ gehören: {names}.",
  limitGained: "Wegen der Vorgaben gewonnen: {names}.",
  limitLost: "Wegen der Vorgaben verloren: {names}.",
  stageInOrder: "Es wurde nicht gelost. Die Auszählung folgt der Reihenfolge in der Liste dieser Wahl.",
  tooManyTies:
    "So viele lagen gleichauf, dass nicht jede Auflösung der Gleichstände geprüft werden konnte. Als gewählt gilt nur, wer sicher gewinnt. Als gleichauf gelten alle, deren Sieg sich nicht ausschließen ließ.",
  showCount: "Ganze Auszählung anzeigen",
  limitElected: "Gewählte aus „{tag}“: {n}.",
  limitWaived: "Aus „{tag}“ konnten zu wenige gewählt werden. Reservierte Sitze, die für andere geöffnet wurden: {n}.",
  limitsDecided: "Die Vorgaben für die Sitze haben das Ergebnis geändert. Ohne sie hätten gewonnen: {names}.",
  limitsIdle: "Ohne die Vorgaben für die Sitze hätten dieselben Personen gewonnen.",
  motionSimple: "Der Antrag braucht mehr Stimmen dafür als dagegen. Enthaltungen zählen für keine Seite.",
  motionVotes: "Für seine Mehrheit nötige Stimmen: {needed}. Erhalten: {n} ({share}).",
  motionMark: "(nötig: {n}, an der Marke)",
  margin: "Abstand in Stimmzetteln: mindestens {n}.",
  marginText:
    "Weniger Stimmzettel hätten den Ausgang nicht ändern können, auch wenn sie anders ausgefüllt, hinzugefügt oder weggelassen worden wären.",
  marginStage: "Am knappsten war Runde {n}.",
  marginUnknown:
    "Es wird kein Abstand genannt, weil die Summen allein nicht zeigen, wie viele Stimmzettel diesen Ausgang hätten ändern können.",
  marginClasses: "Diese Zahl besteht aus Stimmzetteln von: {names}.",
  quorumMet: "Es haben genug Mitglieder teilgenommen. Nötig: {needed}. Teilgenommen: {n}.",
  quorumShort:
    "Nötige Mitglieder: {needed}. Teilgenommen: {n}. Ohne diese Mindestzahl kann er nicht angenommen werden, wie auch immer gestimmt wurde.",
  stageOf: "Runde {n} von {total}",
  stageFirst: "Jeder Stimmzettel zählt für seinen Platz 1.",
  stageSurplus:
    "{name} hat {total}, also {n} mehr als die Quote von {quota}. Dieser Überschuss wird auf die Nächstgenannten auf diesen Stimmzetteln verteilt.",
  stageExclusion:
    "Es ist kein Überschuss mehr zu verteilen. Deshalb scheidet {name} mit den wenigsten Stimmen ({n}) aus. Diese Stimmzettel gehen an die Nächstgenannten.",
  stageLastSurplus:
    "{name} hat {total}, also {n} mehr als die Quote von {quota}. Dieser Überschuss geht an die Nächstgenannten auf den zuletzt erhaltenen Stimmzetteln.",
  stageKept:
    "Wer gewählt ist, behält von seinen Stimmzetteln gerade genug für die Quote. Der Rest geht an die Nächstgenannten.",
  stageLowest: "Mit den wenigsten Stimmen ausgeschieden: {names}.",
  stageMoved: "Diese Stimmzettel gehen an die Nächstgenannten.",
  stageBatch: "Diese Stimmzettel wandern stapelweise weiter, die mit dem höchsten Wert zuerst.",
  stageNextBatch: "Der nächste Stapel Stimmzettel von {names} wandert weiter.",
  stageUnmoved: "Damit steht das Ergebnis fest, und kein Stimmzettel muss weiterwandern.",
  stageDoomedOut: "Wegen der Vorgaben für die Sitze ausgeschieden: {names}.",
  stageDoomed: "Die Vorgaben lassen nun keinen Sitz mehr für {names}.",
  stageGuarded: "Nötig, um die Vorgaben für die Sitze zu erfüllen, und deshalb vor dem Ausscheiden geschützt: {names}.",
  stageSparing: "Wen die Vorgaben schützen, bleibt dabei außer Betracht.",
  stageCloseLot: "{names} lagen zu dicht beieinander, also entschied das Los.",
  stageSeatLot: "{names} lagen gleichauf und konnten nicht alle gewinnen, also entschied das Los.",
  stageQuota: "Die Quote ist jetzt {quota}.",
  stageElectedSafe: "Unter der Quote gewählt, weil niemand sonst den Sitz noch erreichen kann: {names}.",
  stageChosen: "Ausgewählt: {names}.",
  stageReopened: "Ein Sitz geht an „{name}“ und bleibt frei.",
  quotaLine: "Quote (reicht zum Sieg)",
  stageNameless: "Eine der Personen ohne Stimmen scheidet aus, in ausgeloster Reihenfolge. Keine Summe ändert sich.",
  stageTied: "{names} lagen gleichauf.",
  stageTieBroken: "Ihre Stimmen in Runde {n} gaben den Ausschlag.",
  stageLot: "Keine frühere Runde trennte {names}, also entschied das Los.",
  stageElected: "Mit Erreichen der Quote gewählt: {names}.",
  stageElectedBelow: "Unter der Quote gewählt, weil nicht mehr Personen übrig sind als freie Sitze: {names}.",
  lastStage: "Letzte Runde",
  allStages: "Alle Runden lesen",
  otherCandidates: "Andere Kandidierende",
  excludedNow: "In dieser Runde ausgeschieden",
  nonTransferable: "Nicht weitergegeben",
  nonTransferableHelp:
    "Stimmen werden nicht weitergegeben, wenn ein Stimmzettel niemanden mehr nennt. Winzige Bruchteile gehen auch beim Runden verloren.",
  totalVotes: "Alle gültigen Stimmen",
  stagesChart: "Die Stimmen aller Kandidierenden in jeder Runde. Dieselben Zahlen folgen, Runde für Runde.",
  stageAxis: "Runde",
  checklistTitle: "Checkliste für alle, die die Wahl durchführen",
  checklistHelp: "Stand und nächster Schritt aller Beteiligten, laut einem Server.",
  checklistNone: "Zurzeit liefert kein Server die Checkliste.",
  pageHost: "Anbieter der Wahlseite",
  codesSent: "Verschickte Codes: {sent}. Noch nicht verschickt: {unsent}.",
  clockRight: "Die Uhr geht richtig.",
  clockFast: "Die Uhr geht {n} s vor.",
  clockSlow: "Die Uhr geht {n} s nach.",
  nextStep: "Als Nächstes: {step}.",
  "state.down": "Ausgefallen",
  "state.otherElection": "In einer anderen Wahl",
  "state.preparing": "In Vorbereitung",
  "state.ready": "Bereit",
  "state.counting": "Zählt aus",
  "state.finished": "Fertig",
  "state.erased": "Geheimnisse gelöscht",
  "state.good": "Liefert die richtige Seite",
  "state.incomplete": "Eine Datei fehlt",
  "state.silent": "Liefert die Seite nicht",
  "state.changed": "Liefert eine veränderte Seite",
  "address.good": "Die Adresse antwortet mit einem gültigen Zertifikat.",
  "address.expiring": "Das Zertifikat läuft vor dem Ende der Abstimmung ab.",
  "address.badCertificate": "Das Zertifikat ist ungültig.",
  "address.plain": "Die Adresse antwortet ohne TLS.",
  "address.silent": "Die Adresse antwortet nicht.",
  "next.startNode": "den Knoten starten",
  "next.rejoin":
    "den Knoten einer anderen Wahl in Ruhe lassen und andere Ports nehmen; nach einem neuen Manifest manifest.json und den Datenordner beiseitelegen und neu beitreten",
  "next.fixCertificate": "dem Knoten ein gültiges Zertifikat geben",
  "next.startElection": "die Wahl starten, sobald alle Server des Protokolls laufen",
  "next.postKeys": "warten, bis der Knoten seine Schlüssel veröffentlicht",
  "next.showBackup": "zeigen, dass sich die Sicherung wiederherstellen lässt",
  "next.confirmShares": "die Anteile an den Schlüsseln der mischenden Server bestätigen",
  "next.publishRoll": "das Wählerverzeichnis veröffentlichen",
  "next.sendCodes": "die Wahlcodes verschicken",
  "next.approve": "die Abstimmung eröffnen, sobald die anderen bereit sind",
  "next.amend": "den Änderungen am Wählerverzeichnis zustimmen",
  "next.keepRunning": "den Knoten weiterlaufen lassen",
  "next.markEnvelopes": "die eingegangenen Umschläge vermerken",
  "next.attestPapers": "die Papierstimmzettel bestätigen, sobald sie erfasst sind",
  "next.publishPapers": "die bestätigten Papierstimmzettel veröffentlichen",
  "next.direct": "über die Stimmen bestimmen, die der Versammlungsleitung überlassen wurden",
  "next.declare": "das Ergebnis bekannt geben",
  "next.eraseKey": "den Knoten anhalten und seinen Schlüssel löschen",
  "next.eraseRoll": "die Namen der Mitglieder nach der Einspruchsfrist löschen",
  "next.destroyKey": "den Schlüssel und seine Sicherung vernichten",
  "next.destroyBackup": "die Sicherungen vernichten",
  "next.stopNode": "den Knoten anhalten, sobald die mischenden Server ihre Schlüssel gelöscht haben",
};
