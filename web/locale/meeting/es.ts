import type { MeetingMessages } from "./en.ts";

export const es: MeetingMessages = {
  enterTitle: "Únase a la asamblea",
  enterOnce:
    "Esta pestaña conserva su código para todas las votaciones. En un dispositivo compartido, pulse «Bloquear y salir» al irse.",
  presentTitle: "Ya está en la asamblea",
  presentText: "Mantenga esta página abierta. Cada votación aparecerá aquí cuando la presidencia la abra.",
  awaitingNext: "Esperando la próxima votación",
  connecting: "Conectando con la asamblea…",
  cutOff: "Esta página ha perdido la conexión y puede ir por detrás de la asamblea. Sigue intentándolo.",
  roundNumber: "Votación {n}",
  roundClosing: "La votación está a punto de cerrarse",
  roundSending: "Mantenga esta página abierta hasta tener su recibo.",
  roundSaved: "Llegó a tiempo. Gracias por votar.",
  roundLateTitle: "Su papeleta llegó tarde",
  roundDoubtTitle: "Su papeleta aún no está confirmada",
  roundDoubtText:
    "La votación se ha cerrado y esta página no tiene recibo. Puede que su papeleta llegara a tiempo. La página sigue preguntando y se lo dirá.",
  roundVoidTitle: "Esta votación se ha anulado",
  roundVoidText:
    "No se cuenta ninguna de sus papeletas. Si la presidencia repite la pregunta, tendrá que votar de nuevo.",
  roundOthersTitle: "Esta votación es para otros miembros",
  roundOthersText: "Su grupo de miembros no vota en esta cuestión.",
  roundTakenTitle: "Otro dispositivo tiene su papeleta",
  roundTakenText:
    "Su código se usó para esta votación en otro dispositivo o navegador, así que vote allí. Si no fue usted, o ha perdido ese dispositivo, pida un código nuevo en la mesa de ayuda.",
  roundEarlierTitle: "Su código nuevo vale desde la próxima votación",
  roundEarlierText:
    "Su código anterior ya se usó para esta votación. Si con él se emitió una papeleta, esa papeleta cuenta. Si no fue usted, avise a la presidencia.",
  yieldingText:
    "Esta página deja ahora sus papeletas al otro dispositivo. Para votar aquí, cierre antes la página allí.",
  yieldingEnd: "Usar este dispositivo desde ahora",
  omitted:
    "Esta votación sigue sin los servidores de estas organizaciones: {names}. Sigue siendo secreta, salvo que se pongan de acuerdo todas las demás que mezclan las papeletas.",
  adjournedTitle: "La asamblea ha terminado",
  adjournedText: "No habrá más votaciones. Gracias por participar.",
  adjournedKeep: "Si quiere sus recibos, descárguelos ahora. Esta página no se podrá volver a abrir.",
  pastTitle: "Sus papeletas anteriores",
  pastSaved: "Guardada a tiempo",
  pastLate: "Llegó tarde y no se cuenta",
  pastDoubt: "Aún sin confirmar",
  pastVoid: "Anulada, no se cuenta",
  pastUncast: "No depositada",
  newCode: "Tengo un código nuevo",
  checkRound: "Número de la votación",
  checkNoRound: "Los servidores no mostraron ninguna votación con ese número. Aparece encima de su recibo.",
};
