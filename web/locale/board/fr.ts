import type { BoardMessages } from "./en.ts";

/** The text that only the board page has, in French. It is model-translated. */
export const fr: BoardMessages = {
  phaseLabel: "Où en est l’élection",
  phaseSetup: "Préparation",
  phaseVoting: "Vote ouvert",
  phaseClosing: "Dernier appel",
  phaseMixing: "Dépouillement",
  phaseFinal: "Résultat",
  canVote: "Les membres peuvent voter maintenant",
  overdueText:
    "L’heure de clôture est passée. Le dernier appel viendra dans un instant, quand les serveurs auront servi ceux qui ont commencé à temps.",
  cannotVote: "Aucun membre ne peut voter pour le moment",
  someCannotVote: "Certains membres ne peuvent pas voter pour le moment",
  cannotVoteText:
    "Des serveurs de l’élection sont en panne ou surchargés. Les bulletins qui ont un reçu sont en sécurité. Voir plus bas, sous : {names}.",
  dueToClose: "Clôture prévue",
  closedAt: "Clôture réelle, selon un serveur",
  lastCallText:
    "C’est le dernier appel. Plus personne ne peut commencer à voter. Les membres qui ont ouvert leur bulletin à temps ont {time} pour terminer, puis le vote est clos.",
  mixingText:
    "Le vote est clos. Les bulletins scellés sont mélangés, puis ouverts. Le résultat paraît une fois chaque étape vérifiée.",
  extendedText: "Le responsable de l’élection a prolongé le vote, dont la clôture était d’abord prévue le {time}.",
  stoppedText:
    "Le responsable de l’élection a clos le vote lui-même, comme les règles de cette élection le permettent. La clôture était d’abord prévue le {time}.",
  heldOpenText:
    "L’heure de clôture est passée, mais une panne a empêché des membres de voter. Le vote reste ouvert jusqu’à ce qu’ils aient eu le temps de terminer.",
  heldGraceText:
    "L’heure de clôture est passée, mais une panne a empêché des membres de voter. Elle est terminée, et le vote reste ouvert pour leur laisser du temps.",
  heldPastText:
    "Le vote est resté ouvert plus longtemps, pour compenser le temps où des membres ne pouvaient pas voter.",
  endedText: "Il a été ordonné de clore le vote sans attendre la fin d’une panne.",
  boardStale:
    "Les serveurs de l’élection ne répondent pas pour le moment. Ils sont peut-être en panne, ou cet appareil est hors ligne. La page continue d’essayer, et ce qu’elle affiche n’est peut-être plus à jour.",
  forgedText:
    "Le registre public contient plus de bulletins qu’il n’y a de membres ayant commencé à voter. Cela prouve que des bulletins sont faux.",
  riskTitle: "Des bulletins qui ont un reçu peuvent manquer",
  riskText:
    "Un opérateur a redémarré un serveur sans preuve qu’il contenait tous les bulletins ({time}). Si vous avez voté, vérifiez votre reçu ci-dessous.",
  riskStatedText:
    "L’élection a été déplacée ou mise à jour. Son opérateur a déclaré qu’aucun bulletin n’a été laissé de côté.",
  forgedReportTitle: "Un serveur signale de faux bulletins",
  forgedReportText:
    "Selon lui, le registre public contient plus de bulletins qu’il n’y a de membres ayant commencé à voter. Si c’est vrai, cette élection ne peut pas avoir de résultat. Prévenez le responsable de l’élection. Pour le savoir, voyez plus bas « Vérifier l’élection vous-même ».",
  changesTitle: "Changements faits par le responsable de l’élection",
  changeRoll:
    "La liste électorale a changé après son approbation, avec l’accord de tous ceux qui la tiennent. Membres ajoutés : {added}. Membres radiés : {struck}.",
  waitingFor: "En attente de : {names}",
  meetingResults:
    "Ceci est une assemblée. La présidence annonce le résultat de chaque vote, et le procès-verbal les reprend tous. Ensuite, chacun peut vérifier tous les votes et n’importe quel reçu avec la commande « hustings verify ».",
  goVote: "Aller à la page de vote",
  turnout: "Participation",
  members: "Membres",
  credentials: "Ont commencé à voter",
  beganOnline: "Ont commencé à voter en ligne",
  ballots: "Bulletins déposés",
  turnoutNone: "Le graphique commence à l’ouverture du vote.",
  turnoutChart: "Le nombre de bulletins est passé de {from} ({start}) à {to} ({end}).",
  stampedText:
    "Ces membres ont commencé à temps et terminé après le dernier appel. Ils sont comptés ici selon l’organisation qui l’a attesté.",
  turnoutSource: "Ces chiffres viennent d’un seul serveur. Une vérification de toute l’élection confirme les totaux.",
  replicas: "Serveurs qui tiennent le registre",
  replicasAsking: "Interrogation des serveurs de l’élection…",
  replicasUnreached:
    "Cet appareil ne peut en joindre aucun pour le moment. Cela ne signifie pas que le registre a un défaut.",
  replicasAgree: "Serveurs qui montrent le même registre signé : {n} sur {total}.",
  replicasFork:
    "Les serveurs ont signé deux registres différents, ce qui ne doit jamais arriver. Prévenez le responsable de l’élection, et voyez plus bas « Vérifier l’élection vous-même ».",
  replicaAgrees: "Concorde",
  replicaDown: "Ne répond pas",
  replicaUnproved: "Concordance non établie",
  entries: "Éléments inscrits : {n}",
  mixers: "Serveurs qui mélangent les bulletins",
  mixersHelp:
    "Après la clôture, chacun mélange à son tour tous les bulletins. Il suffit qu’un seul soit honnête pour que chaque vote reste secret.",
  stageWaiting: "En attente",
  stageShuffling: "Mélange en cours",
  stageChecking: "En vérification",
  stageShuffled: "Mélange fait",
  stageDecrypting: "Ouverture des bulletins",
  stageDecrypted: "Terminé",
  mixerRejected: "Travaux erronés écartés : {n}",
  mixerRejectedText:
    "Un travail qui échoue à sa vérification est écarté, puis refait. Cela retarde le résultat, mais ne peut pas le changer.",
  mixerUnreachable:
    "L’un de ces serveurs ne répond pas. Chaque bulletin est en sécurité, mais il les faut tous pour ouvrir les bulletins : le résultat attend donc son retour.",
  custodiansStandIn:
    "S’il ne revient jamais, les dépositaires, qui gardent les clés de secours de cette élection, peuvent le remplacer.",
  clubTitle: "Une seule machine détient toutes les clés",
  clubText:
    "Cette élection n’a qu’un serveur de chaque sorte, comme dans un club. Qui les contrôle pourrait apprendre le vote des membres, ajouter des bulletins ou empêcher des membres de voter. Chacun peut tout de même vérifier que le résultat est bien le décompte des bulletins du registre.",
  issuers: "Serveurs qui confirment le droit de vote",
  issuersHelp: "Ils accordent un bulletin à chaque membre, sans le voir. Nécessaires pour voter : {n}.",
  intakes: "Serveurs qui reçoivent les bulletins",
  intakesHelp: "Ils portent les bulletins scellés au registre public. Nécessaires pour voter : {n}.",
  serviceUp: "En service",
  serviceDown: "Hors service",
  serviceUnknown: "Inconnu pour le moment",
  slotTitle: "Mon code a-t-il été utilisé ?",
  slotHelp: "Le code reste sur cet appareil. Seule sa place sur la liste électorale est consultée.",
  slotClaimed:
    "Ce code a servi à commencer un vote. Seul un reçu montre qu’un bulletin a ensuite été enregistré. Si ce n’était pas vous, prévenez le responsable de l’élection, en citant le numéro {n} du registre public.",
  slotFree: "Personne n’a utilisé ce code : aucun bulletin n’a donc été déposé avec lui.",
  verifyTitle: "Vérifier l’élection vous-même",
  verifyHelp:
    "Chacun peut vérifier chaque étape du registre public et recompter, sans se fier à aucun serveur. Sur un ordinateur doté du programme Hustings, cette commande s’en charge :",
  verifyHere: "Vérifier dans ce navigateur",
  verifyHereHelp:
    "Une fois le résultat connu, cette page peut aussi faire sa propre vérification, à part. Cela convient jusqu’à quelques milliers de bulletins.",
  verifyRunning: "Vérification du registre…",
  verifyStop: "Arrêter",
  verifyGood:
    "Vérifié dans ce navigateur : tous les contrôles réussissent, et le recomptage concorde. Bulletins : {n}.",
  verifyOnline:
    "Bulletins en ligne vérifiés dans ce navigateur : {n}. Tous les contrôles réussissent, et le recomptage concorde.",
  verifyNotPaper:
    "Bulletins papier, qui sont attestés et non vérifiés : {n}. Ils reposent sur la parole de ceux qui tiennent la liste électorale. Aucun contrôle ne peut montrer qu’ils sont bien ceux que les membres ont remplis.",
  verifyPaired:
    "Vérifié dans ce navigateur : le recomptage concorde, mais le mélange de certains serveurs n’est pas prouvé séparément. Bulletins : {n}.",
  verifyListMissing: "La liste entre {party} et son partenaire, dans l’urne {box}, est manquante.",
  verifyListFalse: "La liste entre {party} et son partenaire, dans l’urne {box}, est fausse.",
  verifyUnfinished: "La vérification n’a pas pu aboutir",
  verifyUnfinishedText:
    "Cela ne montre pas que le registre est faux. Les serveurs sont peut-être en panne, ou cet appareil est hors ligne. Réessayez, ou lancez la commande ci-dessus sur un ordinateur.",
  verifyBad: "Le registre n’a PAS été validé.",
  verifyBadText:
    "Une partie du registre a échoué à un contrôle : ne vous fiez pas encore au résultat. Lancez la commande ci-dessus sur un ordinateur, qui le vérifie à part. Si elle échoue aussi, prévenez le responsable de l’élection et donnez-lui les détails ci-dessous.",
  verifyDetails: "Détails techniques",
  result: "Résultat",
  resultSigned: "Ces totaux sont signés",
  signedByMost:
    "La plupart des serveurs qui tiennent le registre ont chacun vérifié toutes les étapes et compté les bulletins avant de signer.",
  signedByOne:
    "L’unique serveur qui tient le registre a vérifié toutes les étapes et compté les bulletins avant de signer.",
  unfinished:
    "Membres qui ont commencé à voter et n’ont pas de bulletin dans le décompte : {n}. Cela arrive quand un membre ne termine pas, ou quand des serveurs retiennent son bulletin.",
  unfinishedCaveat:
    "Si les serveurs qui confirment le droit de vote avaient triché ensemble, ils auraient pu déposer un bulletin pour un membre qui n’a pas terminé, sans que le registre le montre.",
  unfinishedTooFew:
    "Les membres qui ont commencé sans terminer ({n}) sont trop peu nombreux pour avoir changé l’issue.",
  unfinishedEnough:
    "L’écart ne montre pas que les membres qui ont commencé sans terminer ({n}) sont trop peu nombreux pour compter.",
  resultListsUnchecked:
    "Cette élection utilise un type de registre plus ancien (version 3), où deux serveurs ont pu ne prouver leurs mélanges qu’à deux. La liste passée entre eux peut être manquante ou fausse, ce que seule une vérification de tout le registre révèle. Cette page n’en a terminé aucune.",
  blankBallots: "Bulletins blancs",
  spoiledBallots: "Bulletins nuls",
  blankBelow: "Les bulletins blancs et nuls, y compris sur papier, sont comptés sous chaque partie ci-dessous.",
  contestTotals: "Valables : {valid}. Blancs : {blank}.",
  contestSpoiled: "Nuls : {n}.",
  contestShort: "Dont avec trop peu de choix : {n}.",
  contestClasses: "Réservé à : {names}.",
  contestWeighted:
    "Ce sont des nombres de bulletins. Dans les totaux ci-dessus, chaque bulletin vaut autant de voix qu’en a son membre.",
  searchTitle: "Chercher le résultat d’une circonscription",
  searchLabel: "Nom de la circonscription",
  searchCount: "Circonscriptions trouvées : {n}.",
  searchMore: "Saisissez une plus grande partie du nom pour réduire la liste.",
  searchProved: "Ce navigateur a vérifié que ces chiffres font partie du résultat signé.",
  searchFailed:
    "Aucun serveur n’a encore fourni ce résultat avec une preuve valable. Cette page continue de le demander.",
  turnoutByClass: "Participation par groupe de membres",
  classWeight: "Voix par membre : {n}",
  classVoted: "{n} sur {total}",
  resultHeld: "Le résultat est retenu jusqu’au {time}. Personne ne peut ouvrir les bulletins avant.",
  resultHeldClub:
    "Le résultat est retenu jusqu’au {time}. Seule la personne qui gère la machine de cette élection pourrait ouvrir les bulletins avant.",
  papersAwaited:
    "Cette élection accepte aussi des bulletins papier. Aucun bulletin en ligne n’est ouvert avant qu’ils aient été attestés, après la clôture.",
  incompleteTitle: "Résultat incomplet",
  incompleteText:
    "Les bulletins papier n’étaient pas tous inscrits au registre à la date limite, donc aucun n’est compté. Ce sont les seuls totaux du vote en ligne. Ils n’élisent personne, et n’adoptent ni ne rejettent aucune motion.",
  onlineVotes: "Aucune issue n’est proclamée. Ce sont seulement les voix exprimées en ligne.",
  onlineFirsts: "Aucune issue n’est proclamée. Ce sont seulement les premiers choix exprimés en ligne.",
  papersBy:
    "Si les bulletins papier ne sont pas inscrits au registre à la date limite ({time}), aucun ne sera compté et personne ne sera élu.",
  onPaper: "Dont sur papier",
  paperDecided: "Les bulletins papier ont décidé de cette issue",
  paperIdle: "Les bulletins papier n’ont pas décidé de cette issue",
  paperSets:
    "Bulletins en ligne, qui sont prouvés : {online}. Bulletins papier, qui reposent sur la parole de ceux qui tiennent la liste électorale : {paper}.",
  paperApart: "Votes en ligne et sur papier, séparément",
  paperVotes: "{online} en ligne, {paper} sur papier",
  chairDirected:
    "Voix confiées à la présidence : {n}. La présidence a choisi « {answer} », et les totaux les incluent.",
  chairSilent:
    "Voix confiées à la présidence : {n}. La présidence ne s’est pas prononcée : elles comptent donc comme des abstentions.",
  slotOnPaper:
    "Personne n’a utilisé ce code en ligne, mais un bulletin papier est revenu au nom de ce membre, et il est compté. Si vous n’en avez pas envoyé, prévenez le responsable de l’élection.",
  slotUnmarked:
    "Personne n’a utilisé ce code en ligne, et le registre n’a pas de bulletin papier pour ce membre. Les bulletins papier n’y sont inscrits qu’après la clôture.",
  quota: "Quotient (suffit pour gagner) : {n}",
  elected: "Élu",
  chosen: "Réponse retenue",
  nothingChosen: "Aucune réponse n’est retenue.",
  tie: "Le dépouillement s’est terminé par une égalité.",
  electedElsewhere: "Élu ailleurs",
  wonBy: "Obtient un siège",
  electedInOrder: "Élus, dans cet ordre",
  electedLevel: "{names} ont été élus au même tour avec le même total : aucun ne précède donc un autre.",
  byLot: "(par tirage au sort)",
  nobodyElected: "Personne n’est élu.",
  excluded: "Éliminé",
  withdrawn: "Candidature retirée",
  carried: "La résolution est adoptée",
  lost: "La résolution est rejetée",
  lostOnQuorum: "La résolution est rejetée, car trop peu de membres ont participé",
  ruleStv: "Voix valables : {n}.",
  quotaScottish:
    "Le quotient est de {quota}. Un candidat qui a autant de voix est sûr d’avoir un siège, car il n’y a pas assez de voix pour que plus de candidats l’atteignent qu’il n’y a de sièges. On divise les voix valables par le nombre de sièges augmenté de un, on arrondit vers le bas, puis on ajoute un.",
  approvalLot:
    "{names} étaient à égalité et ne pouvaient pas tous gagner. Un tirage au sort, que personne ne pouvait orienter, a désigné {drawn}.",
  resultWithdrawn: "Candidatures retirées avant la clôture, et ignorées au dépouillement : {names}.",
  resultWithdrawnBlank: "Un bulletin qui ne classait personne d’autre compte comme blanc.",
  resultUnfilled: "Sièges non pourvus faute de candidats : {n}.",
  quotaFalling:
    "Le quotient est le nombre de voix qui suffit pour un siège : les voix encore en jeu, divisées par le nombre de sièges augmenté de un. Il part de {quota}, et peut baisser quand des bulletins n’ont plus de choix.",
  quotaOfAnswers:
    "Le quotient est le nombre de voix qui suffit pour gagner. Une réponse gagne dès qu’elle atteint le quotient, qui part de {quota}, ou dès que les autres sont éliminées.",
  figuresCut:
    "Le dépouillement utilise neuf décimales, dont cette page montre cinq. Le quotient est un peu au-dessus du chiffre affiché.",
  resultReopened: "Sièges qui restent vacants, et pour lesquels les candidatures sont rouvertes : {n}.",
  resultTied: "À égalité : {names}. Le dépouillement ne les départage pas. Places restant à attribuer : {n}.",
  resultElsewhere: "Déjà élus là-bas, et ignorés dans ce dépouillement : {names}.",
  quotaPlain: "Quotient",
  quotaLimited:
    "Le quotient est d’abord de {quota} voix. L’atteindre ne suffit pour gagner que si les limites laissent un siège.",
  quotaTied: "Des candidats qui l’atteignent ensemble peuvent encore être à égalité pour le dernier siège.",
  limitHolders: "Dans « {tag} » : {names}.",
  limitGained: "Ont gagné grâce aux limites : {names}.",
  limitLost: "Ont perdu à cause des limites : {names}.",
  stageInOrder: "Il n’y a pas eu de tirage au sort, et le dépouillement suit l’ordre de la liste de l’élection.",
  tooManyTies:
    "Les égalités étaient trop nombreuses pour essayer toutes les façons de les départager. Seules les victoires certaines sont proclamées, et l’égalité réunit tous ceux qui n’ont pas pu être écartés.",
  showCount: "Afficher tout le dépouillement",
  limitElected: "Élus de « {tag} » : {n}.",
  limitWaived:
    "Trop peu de candidats de « {tag} » pouvaient être élus. Sièges réservés qui ont été ouverts à d’autres : {n}.",
  limitsDecided: "Les limites ont changé le résultat. Sans elles, auraient gagné : {names}.",
  limitsIdle: "Les mêmes candidats auraient gagné sans les limites.",
  motionSimple: "La résolution doit avoir plus de voix pour que contre. Les abstentions ne comptent pour aucun camp.",
  motionVotes: "Voix nécessaires pour sa majorité : {needed}. Voix obtenues : {n} ({share}).",
  motionMark: "(il en fallait {n}, au repère)",
  margin: "Écart, en bulletins : au moins {n}.",
  marginText: "Moins de bulletins que cela n’auraient pas pu changer l’issue, même remplis autrement, ajoutés ou omis.",
  marginStage: "Le tour le plus serré a été le tour {n}.",
  marginUnknown:
    "Aucun écart n’est donné, car les totaux seuls ne montrent pas combien de bulletins auraient pu changer cette issue.",
  marginClasses: "Ce nombre se compose de bulletins de : {names}.",
  quorumMet: "Assez de membres ont participé. Membres nécessaires : {needed}. Membres ayant participé : {n}.",
  quorumShort:
    "Membres nécessaires : {needed}. Membres ayant participé : {n}. Sans ce quorum, elle ne peut pas être adoptée, quelles que soient les voix.",
  stageOf: "Tour {n} sur {total}",
  stageFirst: "Chaque bulletin va à son premier choix.",
  stageSurplus:
    "{name} a {total}, soit {n} de plus que le quotient de {quota}. Cet excédent est réparti entre les choix suivants de ces bulletins.",
  stageExclusion:
    "Il ne reste aucun excédent à répartir : on élimine donc {name}, qui a le moins de voix ({n}). Ces bulletins vont à leurs choix suivants.",
  stageLastSurplus:
    "{name} a {total}, soit {n} de plus que le quotient de {quota}. Cet excédent passe aux choix suivants des derniers bulletins reçus.",
  stageKept:
    "Chaque élu garde de ses bulletins juste ce qu’il faut pour rester au quotient, et le reste passe aux choix suivants.",
  stageLowest: "Élimination de qui a le moins de voix : {names}.",
  stageMoved: "Ces bulletins vont à leurs choix suivants.",
  stageBatch: "Ces bulletins passent par paquets, en commençant par ceux qui valent le plus.",
  stageNextBatch: "Le paquet de bulletins suivant quitte {names}.",
  stageUnmoved: "Cela fixe le résultat : aucun bulletin n’a besoin de bouger.",
  stageDoomedOut: "Élimination en raison des limites sur les sièges : {names}.",
  stageDoomed: "Les limites ne laissent plus de siège pour {names}.",
  stageGuarded: "À l’abri de l’élimination, car les limites sur les sièges l’exigent : {names}.",
  stageSparing: "Cela laisse de côté ceux que les limites protègent.",
  stageCloseLot: "{names} étaient trop proches pour être départagés : un tirage au sort a décidé.",
  stageSeatLot: "{names} étaient à égalité et ne pouvaient pas tous gagner : un tirage au sort a décidé.",
  stageQuota: "Le quotient est maintenant de {quota}.",
  stageElectedSafe: "Élection sous le quotient, car personne d’autre ne peut plus prendre le siège : {names}.",
  stageChosen: "Réponse retenue : {names}.",
  stageReopened: "Un siège va à « {name} », et reste vacant.",
  quotaLine: "Quotient (suffit pour gagner)",
  stageNameless: "L’un des candidats sans voix est éliminé, dans un ordre tiré au sort. Aucun total ne change.",
  stageTied: "{names} étaient à égalité.",
  stageTieBroken: "Leurs totaux au tour {n} les ont départagés.",
  stageLot: "Aucun tour précédent ne départageait {names} : un tirage au sort a décidé.",
  stageElected: "Élection en atteignant le quotient : {names}.",
  stageElectedBelow:
    "Élection sous le quotient, car il ne reste pas plus de candidats que de sièges à pourvoir : {names}.",
  lastStage: "Dernier tour",
  allStages: "Lire tous les tours",
  otherCandidates: "Autres candidats",
  excludedNow: "Éliminé à ce tour",
  nonTransferable: "Non reportées",
  nonTransferableHelp:
    "Une voix n’est pas reportée quand son bulletin n’a plus de choix. De petites fractions se perdent aussi dans les arrondis.",
  totalVotes: "Total des voix valables",
  stagesChart: "Les voix de chaque candidat à chaque tour. Les mêmes chiffres suivent, tour par tour.",
  stageAxis: "Tour",
  checklistTitle: "Liste de contrôle pour ceux qui organisent l’élection",
  checklistHelp: "L’état et la prochaine étape de chaque partie, selon un serveur.",
  checklistNone: "Aucun serveur ne fournit la liste pour le moment.",
  pageHost: "Hébergeur de la page de vote",
  codesSent: "Codes envoyés : {sent}. Pas encore envoyés : {unsent}.",
  clockRight: "Son horloge est à l’heure.",
  clockFast: "Son horloge avance de {n} s.",
  clockSlow: "Son horloge retarde de {n} s.",
  nextStep: "Prochaine étape : {step}.",
  "state.down": "En panne",
  "state.otherElection": "Dans une autre élection",
  "state.preparing": "En préparation",
  "state.ready": "Prêt",
  "state.counting": "Dépouille",
  "state.finished": "A terminé",
  "state.erased": "Secrets effacés",
  "state.good": "Sert la bonne page",
  "state.incomplete": "Un fichier manque",
  "state.silent": "Ne sert pas la page",
  "state.changed": "Sert une page modifiée",
  "address.good": "Son adresse répond avec un certificat valide.",
  "address.expiring": "Son certificat expire avant la clôture.",
  "address.badCertificate": "Son certificat n’est pas valide.",
  "address.plain": "Son adresse répond sans TLS.",
  "address.silent": "Son adresse ne répond pas.",
  "next.startNode": "démarrer le nœud",
  "next.rejoin":
    "ne pas toucher au nœud d’une autre élection et prendre d’autres ports ; après un nouveau manifeste, mettre de côté manifest.json et le dossier de données, puis rejoindre l’élection à nouveau",
  "next.fixCertificate": "donner au nœud un certificat valide",
  "next.startElection": "lancer l’élection, une fois que tous les serveurs du registre fonctionnent",
  "next.postKeys": "attendre que le nœud publie ses clés",
  "next.showBackup": "montrer que la sauvegarde se restaure",
  "next.confirmShares": "confirmer les parts des clés des serveurs qui mélangent",
  "next.publishRoll": "publier la liste électorale",
  "next.sendCodes": "envoyer les codes de vote",
  "next.approve": "ouvrir le vote, une fois les autres prêts",
  "next.amend": "approuver les changements de la liste électorale",
  "next.keepRunning": "laisser le nœud en marche",
  "next.markEnvelopes": "inscrire les enveloppes reçues",
  "next.attestPapers": "attester les bulletins papier, une fois saisis",
  "next.publishPapers": "publier les bulletins papier attestés",
  "next.direct": "exprimer les voix confiées à la présidence",
  "next.declare": "proclamer le résultat",
  "next.eraseKey": "arrêter le nœud et effacer sa clé",
  "next.eraseRoll": "effacer les noms des membres, après le délai de contestation",
  "next.destroyKey": "détruire la clé et sa sauvegarde",
  "next.destroyBackup": "détruire les sauvegardes",
  "next.stopNode": "arrêter le nœud, une fois que les serveurs qui mélangent ont effacé leurs clés",
};
