import type { Messages } from "./en.ts";
import { RECEIPT_WORDS } from "./receipt.ts";

/** The voting page's own text in French. A model translated it. */
export const fr: Messages = {
  ...RECEIPT_WORDS.fr,
  language: "Langue",
  loading: "Recherche de l’élection…",
  back: "Retour",
  continue: "Continuer",
  done: "Terminé",
  check: "Vérifier",
  fingerprintHelp: "Vérifiez que vos courriers portent cette référence.",
  pageHash: "SHA-256 de la page de vote",
  about: "À propos de cette page",
  technical: "Détails techniques",
  poweredBy: "Fonctionne avec Hustings. Ni cookies, ni traceurs.",
  translated: "Traduit de l’anglais par un modèle d’IA.",
  publicBoard: "Page des résultats",
  opens: "Ouverture",
  closes: "Clôture",
  for: "Pour",
  against: "Contre",
  abstain: "Abstention",
  chairDecides: "La présidence décide",
  chairHelp:
    "La présidence exprime dans un même sens toutes les voix qui lui sont confiées. Si elle ne le fait pas, ces voix sont des abstentions.",
  paperToo:
    "Si vous votez ici, votre bulletin papier ne sera pas compté. Les votes en ligne sont publiés à part : si très peu de membres votent en ligne, le résultat peut révéler votre vote.",
  slow: "Cela prend plus de temps que d’habitude. La page continue d’essayer. Si d’autres sites ne s’ouvrent pas non plus, vérifiez votre connexion.",
  findTitle: "Trouver votre élection",
  findHelp: "Ouvrez le lien de votre courrier, ou recopiez-en ces deux indications.",
  findBoard: "Adresse web",
  findBadBoard: "Indiquez une adresse telle que https://vote.example.org.",
  findBadFingerprint: "Une référence compte 32 lettres et chiffres.",
  findUnreachable:
    "Les serveurs de l’élection n’ont pas encore répondu. La page continue d’essayer. Si d’autres sites ne s’ouvrent pas non plus, vérifiez votre connexion. Si cela dure, ouvrez un lien de rechange de votre courrier.",
  findElsewhere: "Utiliser une autre adresse de votre courrier",
  findWrong: "Cette adresse n’héberge pas l’élection indiquée dans votre courrier. Votre code n’a pas été envoyé.",
  findUnsigned:
    "Cette adresse a échoué aux contrôles de la page. Votre code n’a pas été envoyé. Utilisez une autre adresse de votre courrier, et prévenez le responsable de l’élection.",
  findInsecure:
    "NON SÉCURISÉE : c’est une élection d’essai, où aucun vote n’est secret ni protégé. Cette page la refuse.",
  codeLength: "Un code compte 32 lettres et chiffres. Vérifiez qu’aucun ne manque ni n’est en double.",
  codeChecksum:
    "Ce code contient une faute de frappe, ou appartient à une autre élection. Comparez-le avec votre courrier.",
  chooseFile: "Choisissez le fichier",
  orPaste: "Ou collez son texte",
  fileTooLarge: "Ce fichier est trop gros pour être le bon.",
  receiptTitle: "Vérifier un reçu",
  receiptBad:
    "Ce n’est pas un reçu valable pour un bulletin de cette élection. Vérifiez que son texte est complet, ou utilisez le fichier enregistré.",
  receiptGood: "Votre bulletin est enregistré",
  receiptGoodText:
    "Les signatures du reçu sont authentiques. Elles ne prouvent que les informations ci-dessous, et aucun des mots qui les entourent. Aucun reçu ne montre un vote, quoi qu’en dise son texte.",
  receiptUndated: "La date du reçu n’est pas vérifiée.",
  receiptCopy: "Fiez-vous seulement aux informations ci-dessous, et non à ce texte",
  receiptCopyText:
    "Les signatures prouvent ces informations. Le texte n’est pas un reçu tel qu’il a été enregistré. C’est habituel pour une impression ou un e-mail, mais n’importe qui a pu en changer les autres mots ou en ajouter. Aucun reçu ne montre un vote.",
  receiptAltered: "Ce texte a été modifié",
  receiptAlteredText:
    "L’une de ses références n’est pas celle qui a été signée. Les vraies informations sont ci-dessous. Comparez-les avec l’exemplaire que vous avez gardé.",
  receiptElection: "Élection",
  receiptAsking: "Recherche de ce bulletin dans le registre public…",
  receiptOnBoard: "Le registre public contient ce bulletin.",
  receiptNotOnBoard:
    "Les serveurs n’ont pas montré ce bulletin. Gardez le reçu. Si cela dure, prévenez le responsable de l’élection.",
  receiptMissing: "Ce bulletin est introuvable dans le registre public",
  receiptVoteAgain: "S’il a été perdu, l’élection doit être refaite, et vous recevrez un nouveau code de vote.",
  receiptOffline:
    "Ses signatures prouvent que le bulletin a été enregistré. Pour l’instant, cette page ne peut pas joindre les serveurs pour le leur demander aussi.",
  entry: "Numéro dans le registre public",
  ballotFingerprintHelp: "Elle désigne ce bulletin scellé, et figurera sur votre reçu.",
  signedBy: "Signé par",
  signedByValue: "{n} des {total} serveurs qui tiennent le registre",
  signedByWitnesses: "{n} des {total} serveurs qui tiennent le registre. Autres serveurs signataires : {witnesses}.",
  corrected: "Le responsable de l’élection a corrigé ce texte. Il disait :",
  correctedAdded: "Le responsable de l’élection a ajouté ce texte lors d’une correction.",
  changeWithdrawn: "Candidatures retirées de « {contest} » : {names}.",
  forgedTitle: "Cette élection ne peut pas avoir de résultat",
  replacedTitle: "Cette adresse héberge maintenant une autre élection",
  replacedText:
    "Cette page concerne une élection antérieure, et ne peut plus rien en apprendre. Pour la nouvelle élection, ouvrez le lien de votre dernier courrier.",

  stepsLabel: "Votre progression",
  stepCode: "Votre code",
  stepMark: "Choix",
  stepReview: "Relecture",
  stepReceipt: "Reçu",
  welcomeTitle: "À vous de voter",
  welcomeOne: "Saisissez le code de vote de votre courrier.",
  welcomeMany:
    "Vous avez {n} courriers, chacun avec son code de vote. Saisissez tous les codes, ou ouvrez le lien de chaque courrier.",
  welcomeMoreTitle: "Ouvrez maintenant le lien de votre autre courrier",
  welcomeMoreText: "Il vous faut le code de chacun de vos courriers. Vous pouvez aussi le saisir ici.",
  welcomeSignIn: "Connectez-vous d’abord. Il vous faut aussi le code de votre courrier.",
  welcomeSignedIn: "La connexion a réussi. Ouvrez maintenant le lien de votre courrier, ou saisissez son code ici.",
  signIn: "Se connecter avec {name}",
  typeInstead: "Je ne peux pas me connecter, et j’ai reçu un autre code",
  askAgain: "Vous avez perdu le code envoyé par {name} ?",
  welcomeUsedText:
    "Si vous avez vu un reçu, votre bulletin est enregistré et vous n’avez plus rien à faire. Sinon, ou pour le revoir, ouvrez aussi le lien de votre autre courrier.",
  welcomeAway:
    "Elle s’est verrouillée en votre absence, pour que personne d’autre ne voie votre bulletin. Réutilisez votre courrier pour reprendre où vous en étiez.",
  welcomeClosed:
    "Plus aucun bulletin ne peut être déposé. Vous pouvez suivre le dépouillement sur la page des résultats.",
  welcomeLookUp: "Voir où en est mon vote",
  code: "Code de vote",
  codeNumbered: "Code de vote {n}",
  codeFormat: "Les majuscules, les espaces et les tirets sont sans importance.",
  codeAccepted: "Saisie correcte.",
  codeMissing: "Saisissez ici le code de votre autre courrier, ou ouvrez le lien de ce courrier.",
  codeRepeated: "Vous avez déjà donné le code de ce courrier. Utilisez votre autre courrier.",
  codeMismatch: "Ces codes appartiennent à des membres différents. N’utilisez que vos propres courriers.",
  mismatchTitle: "Vos courriers désignent des élections différentes",
  mismatchText:
    "L’un d’eux est peut-être faux, et la page s’est donc arrêtée. Vos codes n’ont pas été envoyés. Prévenez le responsable de l’élection.",
  promiseSecret: "Vote secret",
  promiseSecretText: "Votre bulletin est scellé sur cet appareil, et ne peut pas être relié à votre nom.",
  promiseReceipt: "Bien enregistré",
  promiseReceiptText: "Vous obtenez un reçu signé, que vous pouvez vérifier à tout moment.",
  promiseOpen: "Dépouillé en public",
  promiseOpenText: "Tout le monde peut revérifier l’ensemble du dépouillement.",
  checking: "Vérification de votre code…",
  leave: "Verrouiller et quitter",
  leaveAskTitle: "Notez d’abord votre code de secours",
  leaveAnyway: "Verrouiller maintenant",
  leftTitle: "Cette page est verrouillée",
  leftText:
    "Seul votre code donne accès à vos données. Pour voir où en est votre vote, réutilisez votre courrier dans ce navigateur.",
  leftVotedText:
    "Votre bulletin est enregistré, et vous n’avez plus rien à faire. Pour voir votre reçu, réutilisez votre courrier dans ce navigateur.",
  leftUncastTitle: "Vous avez quitté la page sans déposer de bulletin",
  leftUncastText: "Aucun bulletin n’a été envoyé. Pour voter, réutilisez votre courrier avant la clôture.",
  leftLinked:
    "Votre lien contient votre code, et l’historique de ce navigateur le conserve. Sur un appareil partagé, effacez l’historique maintenant, sinon la personne suivante pourrait voter à votre place.",
  leftClaimedText:
    "Pour voter, réutilisez votre courrier dans ce navigateur avant la clôture. Partout ailleurs, il vous faut aussi votre code de secours.",
  leftClosedText:
    "Le vote est clos, et ce navigateur n’a déposé aucun bulletin pour vous. Seul votre code donne accès à vos données.",
  leftUnconfirmedTitle: "Votre bulletin n’est peut-être pas encore enregistré",
  leftUnconfirmedText:
    "Vous avez quitté la page avant l’arrivée du reçu. Réutilisez votre courrier dans ce navigateur, et la page terminera s’il est encore temps. Partout ailleurs, il vous faut aussi votre code de secours.",
  leftStoppedText:
    "Vous avez appuyé sur « Déposer mon bulletin », mais la page a dû s’arrêter, puis s’est verrouillée. Réutilisez votre courrier dans ce navigateur pour savoir pourquoi, et pour voter s’il est encore temps.",
  forgottenText:
    "Cette page a effacé vos données. Sur un ordinateur partagé, effacez aussi l’historique et les téléchargements du navigateur.",
  startAgain: "Revenir au début",
  whoseTitle: "Est-ce votre code de vote ?",
  whoseText: "Cet onglet a déjà servi. Continuez seulement si le code de votre courrier se termine comme indiqué ici.",
  whoseMine: "Oui, c’est le mien",
  whoseOther: "Non, j’ai un autre code",
  startTitle: "Vous pouvez voter",
  startText: "Vos choix ne sont pas envoyés avant le dépôt de votre bulletin.",
  startClaimed:
    "Ce navigateur n’a pas déposé votre bulletin. Si vous avez terminé sur un autre appareil, c’est ce bulletin-là qui compte.",
  onYourBallot: "Sur votre bulletin",
  yourClass: "Vous votez dans la catégorie :",
  weighted: "Nombre de voix que porte votre bulletin : {n}.",
  openVotesTitle: "Votre vote pourrait ne pas rester secret",
  openVotesText:
    "Votre bulletin est dépouillé avec ceux de quelques membres seulement, et tous sont publiés sans les noms. Le résultat peut donc révéler votre vote.",
  fewTitle: "Peu de membres ont voté : mon vote est-il secret ?",
  fewText:
    "Bulletins dans le groupe avec lequel le vôtre sera dépouillé : {n}. Si peu d’autres membres votent avant la clôture, le résultat publié peut révéler votre vote.",
  fewAdvice:
    "Il faut bien un premier votant, et cela ne nuit pas si d’autres suivent. Si vous préférez attendre, revenez voir plus tard.",
  start: "Commencer sur un appareil partagé",
  startOwn: "Commencer sur mon propre appareil",
  sharedHelp: "Un appareil partagé se verrouille dès que vous n’utilisez plus cette page.",
  ownDevice: "Cet appareil est à moi : ne pas verrouiller la page quand je la quitte",
  idleTitle: "Êtes-vous toujours là ?",
  idleText:
    "Cet appareil est peut-être partagé. Si personne ne l’utilise pendant encore {n} secondes, la page se verrouillera, pour que personne d’autre ne voie votre bulletin.",
  idleStay: "Je suis toujours là",

  contestOf: "Partie {n} sur {total}",
  resumed: "Vous revoilà. Vos choix sont tels que vous les avez laissés.",
  marksGone:
    "Les choix faits ici auparavant ont été effacés, car cet appareil est peut-être partagé. Veuillez choisir à nouveau.",
  resumedChanged:
    "Vous revoilà. Une candidature que vous aviez choisie a été retirée, et ne figure plus dans vos choix.",
  rankHelp: "Sélectionnez les noms par ordre de préférence. Pour en retirer un, sélectionnez-le à nouveau.",
  rankAny: "Classez-en autant que vous voulez.",
  seatsToFill: "Nombre d’élus : {n}.",
  answersHelp: "Choisissez les réponses que vous soutenez.",
  mostMarks: "Nombre maximal de choix : {n}.",
  leastMarks: "Faites au moins {n} choix, ou votez blanc.",
  tooFew: "Vous avez fait trop peu de choix dans « {name} ».",
  reopen: "Rouvrir les candidatures",
  reopenHelp: "Ce choix demande de nouvelles candidatures. Tout siège qu’il remporte reste vacant.",
  limitLeast: "Sièges réservés à « {tag} » : {n}.",
  limitMost: "Nombre maximal de sièges pour « {tag} » : {n}.",
  linked: "Toute personne élue dans « {name} » est écartée ici.",
  howCounted: "Comment les voix sont comptées",
  quickTitle: "Vote rapide",
  quickText:
    "Les organisateurs recommandent certains choix. Vous pouvez les faire inscrire partout où vous n’avez rien choisi. Vous verrez ensuite tout votre bulletin, et pourrez le modifier avant de le déposer.",
  quickDo: "Inscrire les choix recommandés",
  aboutStv:
    "Chaque bulletin compte pour son premier choix. Il ne passe aux choix suivants que si celui-ci a plus de voix qu’il n’en faut, ou trop peu pour gagner.",
  aboutScottish:
    "Les règles sont celles des élections municipales écossaises : tous les bulletins d’une personne élue participent au report de ses voix en trop.",
  aboutMeek:
    "Les règles sont celles de Meek : une personne élue garde juste ce qu’il lui faut de chaque bulletin qui lui parvient, et transmet le reste.",
  aboutErs97:
    "Les règles sont celles de l’Electoral Reform Society de 1997 : ce sont les derniers bulletins parvenus à une personne élue qui reportent ses voix en trop.",
  aboutApproval: "Chaque choix vaut une voix, et le plus grand nombre de voix l’emporte.",
  aboutLimits: "Le dépouillement écarte toute personne dont l’élection enfreindrait une limite de sièges.",
  aboutDeclaredTie:
    "Une égalité finale n’est pas départagée par tirage au sort. Elle est annoncée, puis réglée selon les règles de l’organisation.",
  motionsTitle: "Résolutions",
  ballotTitle: "Votre bulletin",
  motionsHelp: "Choisissez une réponse pour chacune.",
  clearAnswer: "Effacer ma réponse",
  answeredCount: "Réponses données : {n} sur {total}.",
  approveHelp: "Choisissez les candidats que vous soutenez.",
  motionHelp: "Choisissez une réponse.",
  motionMajority:
    "La résolution doit obtenir au moins {share} du total des voix pour et contre. Les abstentions ne comptent d’aucun côté.",
  motionQuorum: "Il faut aussi une participation minimale des membres : {n}.",
  withdrawnList: "Candidatures retirées : {names}.",
  changedTitle: "Votre bulletin a changé",
  changedText: "Cette page ne l’a pas déposé. Revoyez vos choix.",
  changedEarly: "Vérifiez vos choix avant de le déposer.",
  changedWithdrawal: "Toute candidature retirée est ôtée de vos choix.",
  changedBack:
    "Le serveur de l’élection a été restauré, et une modification antérieure du bulletin n’est peut-être plus valable.",
  changedRead: "J’ai lu ce message",
  changedLateTitle: "Le bulletin a changé après votre dépôt",
  changedLateText: "Votre bulletin compte, comme tous ceux qui ont été déposés avant ce changement.",
  changedLateWithdrawal: "Le dépouillement écarte toute candidature retirée, et vos autres choix sont maintenus.",
  shuffled: "Chaque votant voit les candidats dans un ordre différent.",
  candidates: "Candidats",
  statement: "Présentation",
  statementOf: "Présentation de {name}",
  yourRanking: "Votre classement",
  rankingEmpty: "Personne pour l’instant. Votre premier choix apparaîtra ici.",
  rankingHelp: "Pour déplacer un candidat, changez son numéro.",
  rankedCount: "Votre classement ({n})",
  placeOf: "Rang de {name}",
  rankedAs: "{name}, choix {n}",
  remove: "Retirer {name}",
  nowRanked: "{name} est maintenant le choix {n}.",
  nowRemoved: "{name} ne figure plus dans le classement.",
  chosenCount: "Choix faits : {n}, sur {total} au plus.",
  tooMany: "Vous ne pouvez pas en choisir davantage. Retirez d’abord un choix.",
  clear: "Effacer mes choix",
  cleared: "Vos choix sont effacés.",
  undo: "Annuler",
  undone: "Votre dernière modification est annulée.",
  next: "Suivant",
  toReview: "Relire mon bulletin",
  closesIn: "Le vote sera clos dans {time}",
  closesSoon: "Votre bulletin ne compte que si vous le déposez avant la clôture.",
  closesByHand: "Le responsable de l’élection peut clore le vote à tout moment.",
  closingTitle: "La clôture du vote est en cours",
  closingText: "Vous pouvez encore voter. Déposez votre bulletin maintenant.",
  reserveTitle: "Terminer sur un autre appareil ?",
  reserveText:
    "Réservez votre bulletin maintenant, et vous pourrez le déposer pendant {time} après la clôture. Vous devrez alors terminer dans ce navigateur ou avec votre code de secours : sans l’un des deux, vous ne pourrez pas voter.",
  reserveDo: "Réserver mon bulletin maintenant",
  inTime: "Vous êtes à temps. Vous pouvez déposer votre bulletin dans ce navigateur pendant {time} après la clôture.",
  graceLeft: "Temps restant : {time}.",
  extendedByOfficer: "Le responsable de l’élection a prolongé le vote jusqu’au {time}.",
  extendedForOutage:
    "Le vote a été prolongé jusqu’au {time}, car aucun bulletin n’a pu être enregistré pendant un moment.",
  extendedForEntrance:
    "Le vote a été prolongé jusqu’au {time}, car les membres n’ont pas pu se connecter ou ouvrir leur bulletin pendant un moment.",
  welcomeClosing:
    "Si vous avez ouvert votre bulletin dans ce navigateur avant la clôture, ou l’avez réservé, il vous reste un peu de temps pour terminer. Saisissez votre code pour continuer.",

  reviewTitle: "Relisez votre bulletin",
  notCast: "Votre bulletin n’est pas encore déposé",
  notCastText: "Une fois déposé, il ne peut plus être modifié.",
  notCastHere: "Ce navigateur n’a pas déposé votre bulletin",
  notCastHereText:
    "Vérifiez vos choix, puis déposez-le. Si vous avez déjà terminé sur un autre appareil, ce bulletin-là est maintenu, et vous verrez son reçu.",
  change: "Modifier",
  changeContest: "Modifier : {name}",
  blank: "Vote blanc",
  blankWarning: "Vous avez laissé en blanc une partie de votre bulletin",
  blankConfirm: "Je veux la laisser en blanc",
  blankUnconfirmed: "Confirmez que vous voulez la laisser en blanc, ou modifiez vos choix.",
  cast: "Déposer mon bulletin",
  encrypting: "La page scelle votre bulletin…",
  claiming: "Réservation de votre bulletin…",
  claimed:
    "Votre bulletin est réservé, et ne compte que si vous le déposez. Terminez dans ce navigateur, ou emportez votre code de secours.",
  recoveryTitle: "Terminer sur un autre appareil",
  recoveryText:
    "Si cette page se ferme avant que vous ayez un reçu, réutilisez votre courrier dans ce navigateur. Partout ailleurs, il vous faudra aussi ce code pour terminer. Gardez-le secret.",
  recoveryCode: "Code de secours",
  backupWanted: "Enregistrer un fichier de secours, au cas où le dépôt serait interrompu",
  backupSaved: "La page a enregistré un fichier de secours, au cas où ce navigateur oublierait votre réservation.",
  recoveryNoReceipt: "Ceci n’est pas un reçu. Il ne sert que si votre vote est interrompu.",
  recoveryFile: "Secours pour un vote inachevé",
  recoveryDownload: "L’enregistrer dans un fichier",
  elsewhereTitle: "Ai-je terminé sur un autre appareil ?",
  elsewhereText:
    "Le serveur qui cherche votre bulletin peut apprendre quel bulletin scellé est le vôtre, mais jamais votre vote.",
  elsewhereDo: "Chercher mon bulletin",
  elsewhereNone: "Le registre public ne contient aucun bulletin de votre part.",
  slotUnknown: "Trop peu de serveurs ont répondu. Réessayez dans un instant.",
  copy: "Copier",
  copied: "Copié.",
  copyLeft: "Le presse-papiers contient peut-être encore un code de vérification, qui révèle un vote.",
  copyEmpty: "Vider le presse-papiers",
  copyYourself: "Le texte est sélectionné. Copiez-le avec votre navigateur.",
  backToReview: "Revenir à la relecture",
  castingTitle: "Dépôt de votre bulletin…",
  castingText: "Gardez cette page ouverte jusqu’au reçu, en général moins de {n} secondes.",
  queueLead: "Beaucoup de membres votent en ce moment : vous êtes dans une file d’attente.",
  queueBusy: "En attente de votre tour",
  queueText: "Votre bulletin n’est pas encore déposé. Gardez cette page ouverte : il le sera quand votre tour viendra.",
  castingAsk: "La page vérifie que les serveurs peuvent enregistrer votre bulletin",
  castingClaim: "Confirmation de votre droit de vote",
  castingWait: "Une pause, pour garder votre vote secret",
  castingSend: "Envoi de votre bulletin",
  castingSlow: "Cela prend plus de temps que d’habitude",
  castingStalled:
    "L’enregistrement de votre bulletin n’est pas confirmé. Les serveurs de l’élection sont en panne ou surchargés, ou cette page ne peut pas les joindre. Elle continue d’essayer, et votre bulletin ne peut pas compter deux fois. Si d’autres sites ne s’ouvrent pas non plus, vérifiez votre connexion.",
  castingOffline:
    "L’enregistrement de votre bulletin n’est pas confirmé, car cet appareil est hors ligne. Reconnectez-le, et la page continuera. Votre bulletin ne peut pas compter deux fois.",
  castingClosed:
    "Le vote est clos, et cette page n’a pas de reçu. Votre bulletin est peut-être tout de même arrivé à temps.",
  castingAnothers:
    "Cette page termine d’abord le dépôt d’un bulletin que quelqu’un a commencé ici. Laissez-la ouverte.",
  castingOther:
    "Le dépôt a d’abord été demandé dans un autre onglet, avec d’autres choix. C’est ce bulletin-là qui est déposé, et non les choix que vous avez vus ici.",
  savedText: "Merci d’avoir voté. Votre bulletin sera compté.",
  sameText:
    "Il a été déposé depuis un autre onglet, avec les derniers choix que vous avez vus ici, et sera compté. Sa référence est celle que montrait l’autre onglet.",
  earlierTitle: "Vous avez déjà voté",
  earlierText: "Votre bulletin est enregistré, et ne peut pas être modifié. Voici son reçu.",
  olderText:
    "Un bulletin que vous avez déposé plus tôt est enregistré, et c’est lui qui compte. Les choix faits ensuite dans un autre onglet ne comptent pas.",
  otherText:
    "Un bulletin que vous avez déposé plus tôt est enregistré, et c’est lui qui compte. Les derniers choix que vous avez vus ici ne comptent pas.",
  unknownText:
    "Un bulletin que vous avez déposé plus tôt est enregistré, et c’est lui qui compte. Cette page ne peut pas en voir les choix, et ne sait donc pas si ce sont les mêmes que ceux que vous avez faits ici.",
  yourReceipt: "Votre reçu",
  receiptText: "Texte complet du reçu",
  downloadReceipt: "Télécharger le reçu",
  print: "Imprimer",
  checkTitle: "Vérifier votre vote",
  checkByLetter:
    "Si vous le souhaitez, vous pouvez constater que le bulletin enregistré contient vos choix. Ouvrez le lien de vérification de votre courrier, si possible sur un second appareil, et saisissez-y ce code.",
  checkByAddress:
    "Si vous le souhaitez, vous pouvez constater que le bulletin enregistré contient vos choix. Sur un second appareil, ouvrez l’adresse du vote, choisissez « Vérifier votre vote » et saisissez-y ce code.",
  checkCode: "Code de vérification",
  checkCodeShow: "Afficher mon code de vérification",
  checkCodeCare:
    "Ce code révèle votre vote à quiconque le détient, gardez-le donc pour vous. Il ne figure pas sur votre reçu, et disparaît dès que vous fermez ou verrouillez cette page.",
  pinNote: "Si cette page se verrouille, le code PIN {pin} vous permet encore de vérifier votre vote.",
  pinAsk: "Saisissez le code PIN affiché au-dessus de « Déposer mon bulletin »",
  pinWrong: "Ce n’est pas votre code PIN. Vous avez trois essais en tout.",
  checkCodeAgain:
    "Pour revoir votre code de vérification, revenez maintenant au début et saisissez le code de chacun de vos courriers.",
  checkCodeGoneTitle: "Où est mon code de vérification ?",
  checkMissingTitle: "Je n’ai pas de code de vérification",
  checkMissingText:
    "Un code de vérification montre un vote. Seul l’onglet qui a déposé le bulletin le garde donc, et peu de temps. Sans lui, votre vote ne peut pas être vérifié, mais votre bulletin reste enregistré.",
  checkNeverOffered:
    "Prévenez le responsable de l’élection seulement si vous n’avez pas quitté la page entre le dépôt et le reçu, et qu’elle a refusé d’afficher un code.",
  checkHelp:
    "Saisissez le code de vérification affiché avec votre reçu, pour voir les choix de votre bulletin enregistré.",
  checkHelpUnlinked:
    "Saisissez un code de vote de votre courrier, et le code de vérification qui accompagnait votre reçu.",
  checkHelpLink:
    "Le lien de vérification de votre courrier est plus sûr, car il mène à une autre adresse que celle où vous avez voté.",
  checkCodeLength:
    "Un code de vérification compte 40 lettres et chiffres. Vérifiez qu’aucun ne manque ni n’est en double.",
  checkCodeChecksum:
    "Ce n’est pas un code de vérification de cette élection. Comparez-le avec celui qui vous a été montré.",
  checkPrivacyTitle: "Qui peut voir mon vote si je le vérifie ?",
  checkPrivacyText:
    "Cette page n’envoie vos codes à personne. Mais ceux qui gèrent son adresse pourraient la modifier, et apprendre ainsi qui vous êtes et comment vous avez voté. Pour l’éviter, utilisez une copie de cette page sur votre propre disque, obtenue d’une personne de confiance, ou la commande « hustings check ».",
  checkAsking: "Recherche de votre bulletin…",
  checkedTitle: "Votre bulletin enregistré contient ces choix",
  checkedText:
    "Si ce sont les vôtres, tout va bien. Sinon, votre vote a été modifié : signalez-le au responsable de l’élection.",
  checkFailedTitle: "La vérification a échoué : signalez-le",
  checkFailedText:
    "Vous avez bien saisi le code, mais il ne mène à aucun bulletin de votre part. Votre vote a peut-être été modifié. Assurez-vous d’avoir utilisé votre propre courrier, puis dites au responsable de l’élection où vous avez voté.",
  uncheckedTitle: "Non vérifié : signalez-le",
  uncheckedText:
    "Si vous avez recopié le code exactement, la page qui l’a donné cache peut-être un vote modifié. Dites au responsable de l’élection où vous avez voté.",
  checkBroken:
    "Votre vote n’est pas encore vérifié, car les serveurs n’ont pas fourni votre bulletin. Rouvrez le lien de vérification plus tard.",
  forget: "Terminer et nettoyer cet appareil",
  forgetAskTitle: "Effacer votre reçu ?",
  forgetAskText:
    "Vous ne l’avez pas téléchargé, et votre courrier ne permettra pas de le retrouver. Votre bulletin reste enregistré.",
  forgetAnyway: "Effacer sans télécharger",

  earlyTitle: "Le vote n’est pas encore ouvert",
  earlyText:
    "Votre code figure sur la liste électorale. Revenez à l’ouverture du vote, ou gardez cette page ouverte : elle vous préviendra.",
  earlyRead: "Lire le bulletin",
  earlyClaimTitle: "Facultatif : voter plus tard, plus discrètement",
  earlyClaimText:
    "Pour plus de confidentialité, réservez votre bulletin maintenant et déposez-le quelques jours plus tard. Vous devrez alors terminer dans ce navigateur ou avec votre code de secours : sans l’un des deux, vous ne pourrez pas voter.",
  earlyClaimStart: "Afficher mon code de secours",
  earlyClaimWritten: "Je l’ai noté",
  earlyClaimType: "D’après vos notes, saisissez les 8 caractères qui manquent ci-dessus",
  earlyClaimDo: "Réserver mon bulletin",
  recoveryBad: "Ce n’est pas le bon code de secours. Comparez-le avec vos notes.",
  closedTitle: "Le vote est clos",
  closedText: "Plus aucun bulletin ne peut être déposé, et ce navigateur n’en a déposé aucun pour vous.",
  closedElsewhere:
    "Si vous avez ouvert votre bulletin avant la clôture dans un autre navigateur, ou par un autre lien, vous pouvez peut-être encore l’y déposer. Essayez tout de suite.",
  lostTitle: "Le bulletin que vous avez déposé ici a été perdu, et ne sera pas compté",
  lostText:
    "Le serveur de l’élection a perdu des bulletins, et l’élection doit donc être refaite. Prévenez le responsable de l’élection, et attendez un nouveau code de vote.",
  lateText: "Le vote a été clos avant l’arrivée de ce bulletin. Il n’a pas été enregistré, et ne sera pas compté.",
  lateClaimedText:
    "Le vote a été clos avant l’arrivée du bulletin de ce navigateur. Si vous avez terminé sur un autre appareil, ce bulletin-là est enregistré et compte.",
  seeResult: "Suivre le dépouillement sur la page des résultats",
  usedTitle: "Votre code a déjà été utilisé",
  usedText:
    "Si vous avez vu un reçu, votre bulletin est enregistré et vous n’avez plus rien à faire. Sans reçu, il ne l’est peut-être pas. Pour préserver le secret de votre vote, cette page ne peut pas le retrouver à partir de votre code.",
  usedClosedText:
    "Le vote est clos. Si vous avez vu un reçu, votre bulletin fait partie du dépouillement. Sans reçu, ce n’est pas certain.",
  restoredText:
    "Le serveur de l’élection a été restauré, et a pu perdre des bulletins. Vérifiez votre reçu sur la page des résultats, et utilisez votre dernier courrier.",
  usedChoices: "Les choix faits dans ce navigateur n’ont pas été déposés, et ne comptent pas.",
  usedUnfinishedTitle: "Je n’ai pas terminé, ou il me faut mon reçu",
  usedUnfinished:
    "Rouvrez le lien de votre courrier dans le navigateur que vous avez utilisé. Ou saisissez ici votre code de secours, pour voir votre reçu ou terminer. Sans l’un ni l’autre, personne ne peut terminer ni réinitialiser votre vote.",
  usedNotYouTitle: "Ce n’était pas moi",
  usedNotYou:
    "Prévenez tout de suite le responsable de l’élection. Dites que l’utilisation de votre code porte le numéro {n} du registre public. Un reçu porte un autre numéro.",
  oldCodeTitle: "Ce code a été remplacé",
  oldCodeText: "Rien n’a été déposé. Un nouveau code vous a été attribué : utilisez votre dernier courrier.",
  notOnRollTitle: "Ce code ne figure pas sur la liste électorale",
  notOnRollText:
    "Rien n’a été déposé. Vérifiez que ce sont bien vos courriers pour cette élection, ou adressez-vous à leur expéditeur.",
  faultTitle: "Les serveurs de l’élection sont en cause",
  faultText:
    "Leurs réponses ont échoué aux contrôles de la page, et vous n’avez pas de reçu. Réessayez plus tard, et prévenez le responsable de l’élection.",
  excessText:
    "Avec le vôtre, le registre public contient plus de bulletins qu’il n’y a de membres ayant commencé à voter. Cela prouve que certains sont faux : aucun bulletin ne peut donc être compté. Ce n’est pas votre faute. Prévenez le responsable de l’élection.",
  tryAgain: "Réessayer",
  storageTitle: "Ce navigateur ne peut pas garder votre progression",
  storageText:
    "La page s’est arrêtée, pour que votre vote ne puisse pas se perdre. Autorisez les données de sites et réessayez, ou ouvrez le lien de votre courrier dans un autre navigateur.",
  randomTitle: "Ce navigateur ne peut pas garder votre vote secret",
  randomText:
    "Il ne peut pas sceller votre bulletin de façon sûre, et la page s’est donc arrêtée. Utilisez un navigateur à jour.",
  brokenTitle: "Un problème est survenu",
  brokenText:
    "Vous n’avez pas encore de reçu. Réessayez : la page reprend où elle en était, et aucun bulletin ne peut compter deux fois.",
};
