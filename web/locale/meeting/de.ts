import type { MeetingMessages } from "./en.ts";

export const de: MeetingMessages = {
  enterTitle: "An der Versammlung teilnehmen",
  enterOnce:
    "Dieser Tab behält Ihren Code für alle Abstimmungen. Drücken Sie auf einem geteilten Gerät „Sperren und verlassen“, wenn Sie gehen.",
  presentTitle: "Sie nehmen an der Versammlung teil",
  presentText:
    "Lassen Sie diese Seite offen. Jede Abstimmung erscheint hier, sobald die Versammlungsleitung sie eröffnet.",
  awaitingNext: "Warten auf die nächste Abstimmung",
  connecting: "Verbindung zur Versammlung wird hergestellt…",
  cutOff:
    "Diese Seite hat die Verbindung verloren und ist vielleicht nicht auf dem neuesten Stand. Sie versucht es weiter.",
  roundNumber: "Abstimmung {n}",
  roundClosing: "Die Abstimmung endet gleich",
  roundSending: "Lassen Sie diese Seite bis zum Beleg offen.",
  roundSaved: "Er kam rechtzeitig an. Danke für Ihre Stimme.",
  roundLateTitle: "Ihr Stimmzettel kam zu spät",
  roundDoubtTitle: "Ihr Stimmzettel ist noch nicht bestätigt",
  roundDoubtText:
    "Die Abstimmung ist beendet, und diese Seite hat keinen Beleg. Ihr Stimmzettel kann rechtzeitig angekommen sein. Die Seite fragt weiter nach und sagt es Ihnen.",
  roundVoidTitle: "Diese Abstimmung ist ungültig",
  roundVoidText:
    "Keiner ihrer Stimmzettel wird gezählt. Stellt die Versammlungsleitung die Frage erneut, müssen Sie noch einmal abstimmen.",
  roundOthersTitle: "Diese Abstimmung ist für andere Mitglieder",
  roundOthersText: "Ihre Gruppe hat bei dieser Frage kein Stimmrecht.",
  roundTakenTitle: "Ein anderes Gerät hat Ihren Stimmzettel",
  roundTakenText:
    "Ihr Code wurde für diese Abstimmung auf einem anderen Gerät oder in einem anderen Browser verwendet. Stimmen Sie dort ab. Waren Sie das nicht, oder haben Sie das Gerät verloren, bitten Sie an der Auskunft um einen neuen Code.",
  roundEarlierTitle: "Ihr neuer Code gilt ab der nächsten Abstimmung",
  roundEarlierText:
    "Ihr früherer Code wurde für diese Abstimmung schon verwendet. Wurde damit ein Stimmzettel abgegeben, so zählt er. Waren Sie das nicht, sagen Sie es der Versammlungsleitung.",
  yieldingText:
    "Diese Seite überlässt Ihre Stimmzettel nun Ihrem anderen Gerät. Um hier abzustimmen, schließen Sie zuerst die Seite dort.",
  yieldingEnd: "Ab jetzt dieses Gerät verwenden",
  omitted:
    "Diese Abstimmung läuft ohne die Server dieser Organisationen: {names}. Sie bleibt geheim, solange sich nicht alle übrigen, die die Stimmzettel mischen, absprechen.",
  adjournedTitle: "Die Versammlung ist beendet",
  adjournedText: "Es gibt keine weiteren Abstimmungen. Danke für Ihre Teilnahme.",
  adjournedKeep:
    "Wenn Sie Ihre Belege möchten, laden Sie sie jetzt herunter. Diese Seite lässt sich nicht wieder öffnen.",
  pastTitle: "Ihre früheren Stimmzettel",
  pastSaved: "Rechtzeitig gespeichert",
  pastLate: "Zu spät, nicht gezählt",
  pastDoubt: "Noch nicht bestätigt",
  pastVoid: "Ungültig, nicht gezählt",
  pastUncast: "Nicht abgegeben",
  newCode: "Ich habe einen neuen Code",
  checkRound: "Nummer der Abstimmung",
  checkNoRound: "Die Server haben keine Abstimmung mit dieser Nummer gezeigt. Sie steht über Ihrem Beleg.",
};
