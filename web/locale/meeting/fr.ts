import type { MeetingMessages } from "./en.ts";

export const fr: MeetingMessages = {
  enterTitle: "Rejoindre l’assemblée",
  enterOnce:
    "Cet onglet garde votre code pour tous les votes. Sur un appareil partagé, appuyez sur « Verrouiller et quitter » en partant.",
  presentTitle: "Vous êtes dans l’assemblée",
  presentText: "Gardez cette page ouverte. Chaque vote apparaîtra ici quand la présidence l’ouvrira.",
  awaitingNext: "En attente du prochain vote",
  connecting: "Connexion à l’assemblée…",
  cutOff: "Cette page a perdu la connexion, et peut être en retard sur l’assemblée. Elle continue d’essayer.",
  roundNumber: "Vote nº {n}",
  roundClosing: "Le vote va être clos",
  roundSending: "Gardez cette page ouverte jusqu’au reçu.",
  roundSaved: "Il est arrivé à temps. Merci d’avoir voté.",
  roundLateTitle: "Votre bulletin est arrivé trop tard",
  roundDoubtTitle: "Votre bulletin n’est pas encore confirmé",
  roundDoubtText:
    "Le vote est clos, et cette page n’a pas de reçu. Votre bulletin est peut-être arrivé à temps. La page continue de demander, et vous le dira.",
  roundVoidTitle: "Ce vote est annulé",
  roundVoidText:
    "Aucun de ses bulletins n’est compté. Si la présidence repose la question, vous devrez voter à nouveau.",
  roundOthersTitle: "Ce vote concerne d’autres membres",
  roundOthersText: "Votre catégorie de membres ne vote pas sur cette question.",
  roundTakenTitle: "Un autre appareil a votre bulletin",
  roundTakenText:
    "Votre code a servi pour ce vote sur un autre appareil ou dans un autre navigateur : votez là-bas. Si ce n’était pas vous, ou si vous avez perdu cet appareil, demandez un nouveau code à l’accueil.",
  roundEarlierTitle: "Votre nouveau code vaut à partir du prochain vote",
  roundEarlierText:
    "Votre ancien code a déjà servi pour ce vote. Si un bulletin a été déposé avec lui, il compte. Si ce n’était pas vous, prévenez la présidence de séance.",
  yieldingText:
    "Cette page laisse désormais vos bulletins à votre autre appareil. Pour voter ici, fermez d’abord la page là-bas.",
  yieldingEnd: "Utiliser cet appareil désormais",
  omitted:
    "Ce vote a lieu sans les serveurs de ces organisations : {names}. Il reste secret, sauf si toutes les autres qui mélangent les bulletins s’entendent.",
  adjournedTitle: "L’assemblée est terminée",
  adjournedText: "Il n’y aura plus de vote. Merci de votre participation.",
  adjournedKeep: "Si vous voulez vos reçus, téléchargez-les maintenant. Cette page ne pourra pas être rouverte.",
  pastTitle: "Vos bulletins précédents",
  pastSaved: "Enregistré à temps",
  pastLate: "Trop tard, non compté",
  pastDoubt: "Pas encore confirmé",
  pastVoid: "Annulé, non compté",
  pastUncast: "Non déposé",
  newCode: "J’ai un nouveau code",
  checkRound: "Numéro du vote",
  checkNoRound: "Les serveurs n’ont montré aucun vote portant ce numéro. Il figure au-dessus de votre reçu.",
};
