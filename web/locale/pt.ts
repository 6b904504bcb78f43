import type { Messages } from "./en.ts";
import { RECEIPT_WORDS } from "./receipt.ts";

/** The voting page's own text in Brazilian Portuguese. A model translated it. */
export const pt: Messages = {
  ...RECEIPT_WORDS.pt,
  language: "Idioma",
  loading: "Procurando a eleição…",
  back: "Voltar",
  continue: "Continuar",
  done: "Pronto",
  check: "Verificar",
  fingerprintHelp: "Confira se as suas cartas trazem esta referência.",
  pageHash: "SHA-256 da página de votação",
  about: "Sobre esta página",
  technical: "Detalhes técnicos",
  poweredBy: "Funciona com o Hustings. Sem cookies nem rastreadores.",
  translated: "Traduzido do inglês por um modelo de IA.",
  publicBoard: "Página de resultados",
  opens: "Abertura",
  closes: "Encerramento",
  for: "A favor",
  against: "Contra",
  abstain: "Abstenção",
  chairDecides: "A presidência decide",
  chairHelp:
    "A presidência usa no mesmo sentido todos os votos que lhe são confiados. Se não o fizer, eles contam como abstenções.",
  paperToo:
    "Se você votar aqui, a sua cédula de papel não será contada. Os votos pela internet são publicados à parte. Por isso, se muito poucos votarem pela internet, o resultado pode revelar o seu voto.",
  slow: "Está demorando mais que o normal. A página continua tentando. Se outros sites também não abrirem, verifique a sua conexão.",
  findTitle: "Encontre a sua eleição",
  findHelp: "Abra o link da sua carta ou copie dela estes dois dados.",
  findBoard: "Endereço do site",
  findBadBoard: "Informe um endereço como https://vote.example.org.",
  findBadFingerprint: "Uma referência tem 32 letras e números.",
  findUnreachable:
    "Os servidores da eleição ainda não responderam. A página continua tentando. Se outros sites também não abrirem, verifique a sua conexão. Se isso continuar, abra um link alternativo da sua carta.",
  findElsewhere: "Usar outro endereço da sua carta",
  findWrong: "Esse endereço não tem a eleição indicada na sua carta. O seu código não foi enviado.",
  findUnsigned:
    "Esse endereço não passou nas verificações desta página. O seu código não foi enviado. Use outro endereço da sua carta e avise a comissão eleitoral.",
  findInsecure:
    "INSEGURA: esta é uma eleição de teste, em que nenhum voto é secreto nem protegido. Esta página a recusa.",
  codeLength: "Um código tem 32 letras e números. Confira se nenhum está faltando ou repetido.",
  codeChecksum: "Este código tem um erro de digitação ou é de outra eleição. Compare-o com a sua carta.",
  chooseFile: "Escolha o arquivo",
  orPaste: "Ou cole o texto dele",
  fileTooLarge: "Esse arquivo é grande demais para ser o certo.",
  receiptTitle: "Verificar um comprovante",
  receiptBad:
    "Este não é um comprovante válido de uma cédula desta eleição. Confira se o texto está completo ou use o arquivo salvo.",
  receiptGood: "Sua cédula está guardada",
  receiptGoodText:
    "As assinaturas do comprovante são autênticas. Elas provam apenas os dados abaixo, e nenhuma das palavras ao redor. Nenhum comprovante mostra um voto, diga o que disser o seu texto.",
  receiptUndated: "A data do comprovante não é verificada.",
  receiptCopy: "Confie apenas nos dados abaixo, e não neste texto",
  receiptCopyText:
    "As assinaturas provam esses dados. O texto não é um comprovante exatamente como foi salvo. Isso é normal em uma impressão ou um e-mail, mas qualquer pessoa pode ter mudado as outras palavras ou acrescentado algumas. Nenhum comprovante mostra um voto.",
  receiptAltered: "Este texto foi alterado",
  receiptAlteredText:
    "Uma das referências nele não é a que foi assinada. Os dados verdadeiros estão abaixo. Compare-os com a cópia que você salvou.",
  receiptElection: "Eleição",
  receiptAsking: "Procurando esta cédula no registro público…",
  receiptOnBoard: "O registro público contém esta cédula.",
  receiptNotOnBoard:
    "Os servidores não mostraram esta cédula. Guarde o comprovante. Se isso continuar, avise a comissão eleitoral.",
  receiptMissing: "Esta cédula não foi encontrada no registro público",
  receiptVoteAgain: "Se ela se perdeu, a eleição terá de ser repetida, e você receberá um novo código de votação.",
  receiptOffline:
    "As assinaturas provam que a cédula foi guardada. No momento, esta página não consegue falar com os servidores para consultá-los também.",
  entry: "Número no registro público",
  ballotFingerprintHelp: "Ela identifica esta cédula lacrada e constará do seu comprovante.",
  signedBy: "Assinado por",
  signedByValue: "{n} dos {total} servidores que guardam o registro",
  signedByWitnesses: "{n} dos {total} servidores que guardam o registro. Outros servidores que assinaram: {witnesses}.",
  corrected: "A comissão eleitoral corrigiu este texto. Antes ele dizia:",
  correctedAdded: "A comissão eleitoral acrescentou este texto em uma correção.",
  changeWithdrawn: "Candidaturas retiradas de “{contest}”: {names}.",
  forgedTitle: "Esta eleição não pode ter resultado",
  replacedTitle: "Este endereço agora tem outra eleição",
  replacedText:
    "Esta página é de uma eleição anterior e não consegue saber mais nada dela. Para a nova eleição, abra o link da sua carta mais recente.",

  stepsLabel: "Seu progresso",
  stepCode: "Código",
  stepMark: "Escolha",
  stepReview: "Revisão",
  stepReceipt: "Comprovante",
  welcomeTitle: "Dê o seu voto",
  welcomeOne: "Digite o código de votação da sua carta.",
  welcomeMany:
    "Você tem {n} cartas, cada uma com o seu código de votação. Digite todos os códigos ou abra o link de cada carta.",
  welcomeMoreTitle: "Agora abra o link da sua outra carta",
  welcomeMoreText: "Você precisa do código de cada uma das suas cartas. Também pode digitá-lo aqui.",
  welcomeSignIn: "Primeiro, entre na sua conta. Você também precisa do código da sua carta.",
  welcomeSignedIn: "Você entrou na sua conta. Agora abra o link da sua carta ou digite aqui o código dela.",
  signIn: "Entrar com {name}",
  typeInstead: "Não consigo entrar e recebi outro código",
  askAgain: "Perdeu o código enviado por {name}?",
  welcomeUsedText:
    "Se você viu um comprovante, a sua cédula está guardada e não há mais nada a fazer. Se não viu, ou para vê-lo de novo, abra também o link da sua outra carta.",
  welcomeAway:
    "Ela se bloqueou na sua ausência, para que ninguém mais veja a sua cédula. Use a sua carta de novo para continuar de onde parou.",
  welcomeClosed: "Não é mais possível depositar cédulas. Você pode acompanhar a apuração na página de resultados.",
  welcomeLookUp: "Ver a situação do meu voto",
  code: "Código de votação",
  codeNumbered: "Código de votação {n}",
  codeFormat: "Maiúsculas, espaços e hifens não fazem diferença.",
  codeAccepted: "Digitado corretamente.",
  codeMissing: "Digite aqui o código da sua outra carta ou abra o link dela.",
  codeRepeated: "Você já informou o código desta carta. Use a sua outra carta.",
  codeMismatch: "Estes códigos são de membros diferentes. Use apenas as suas próprias cartas.",
  mismatchTitle: "As suas cartas indicam eleições diferentes",
  mismatchText:
    "Uma delas pode ser falsa, por isso a página parou. Os seus códigos não foram enviados. Avise a comissão eleitoral.",
  promiseSecret: "Secreto",
  promiseSecretText: "A sua cédula é lacrada neste aparelho e não pode ser ligada ao seu nome.",
  promiseReceipt: "Guardado com certeza",
  promiseReceiptText: "Você recebe um comprovante assinado, que pode verificar quando quiser.",
  promiseOpen: "Apuração aberta",
  promiseOpenText: "Qualquer pessoa pode conferir toda a apuração.",
  checking: "Verificando o seu código…",
  leave: "Bloquear e sair",
  leaveAskTitle: "Antes, anote o seu código de recuperação",
  leaveAnyway: "Bloquear agora",
  leftTitle: "Esta página está bloqueada",
  leftText:
    "Só o seu código abre os seus dados. Para ver a situação do seu voto, use a sua carta de novo neste navegador.",
  leftVotedText:
    "A sua cédula está guardada e não há mais nada a fazer. Para ver o seu comprovante, use a sua carta de novo neste navegador.",
  leftUncastTitle: "Você saiu sem depositar a cédula",
  leftUncastText: "Nenhuma cédula foi enviada. Para votar, use a sua carta de novo antes do encerramento.",
  leftLinked:
    "O seu link contém o seu código, e o histórico deste navegador o guarda. Em um aparelho compartilhado, apague o histórico agora, ou a próxima pessoa poderá votar no seu lugar.",
  leftClaimedText:
    "Para votar, use a sua carta de novo neste navegador antes do encerramento. Em qualquer outro, você também precisa do seu código de recuperação.",
  leftClosedText:
    "A votação se encerrou, e este navegador não depositou nenhuma cédula sua. Só o seu código abre os seus dados.",
  leftUnconfirmedTitle: "A sua cédula pode ainda não estar guardada",
  leftUnconfirmedText:
    "Você saiu antes de o comprovante chegar. Use a sua carta de novo neste navegador, e a página concluirá se ainda houver tempo. Em qualquer outro, você também precisa do seu código de recuperação.",
  leftStoppedText:
    "Você apertou “Depositar minha cédula”, mas a página teve de parar e agora está bloqueada. Use a sua carta de novo neste navegador para ver o motivo e votar, se ainda houver tempo.",
  forgottenText:
    "Esta página apagou os seus dados. Em um computador compartilhado, apague também o histórico e os downloads do navegador.",
  startAgain: "Ir para o início",
  whoseTitle: "Este é o seu código de votação?",
  whoseText: "Esta aba já foi usada. Continue somente se o código da sua carta terminar como aparece aqui.",
  whoseMine: "Sim, é o meu",
  whoseOther: "Não, tenho outro código",
  startTitle: "Você já pode votar",
  startText: "As suas escolhas só são enviadas quando você deposita a cédula.",
  startClaimed:
    "Este navegador não depositou a sua cédula. Se você concluiu em outro aparelho, é aquela cédula que vale.",
  onYourBallot: "Na sua cédula",
  yourClass: "Você vota como parte de:",
  weighted: "A sua cédula tem o peso de {n} votos.",
  openVotesTitle: "O seu voto pode não ser secreto",
  openVotesText:
    "A sua cédula é apurada com as de poucos membros, e todas são publicadas sem nomes. Por isso, o resultado pode revelar o seu voto.",
  fewTitle: "Poucos votaram: meu voto é secreto?",
  fewText:
    "Cédulas no grupo com o qual a sua é apurada: {n}. Se poucos outros votarem até o encerramento, o resultado publicado pode revelar o seu voto.",
  fewAdvice:
    "Alguém tem de ser o primeiro, e isso não prejudica se outros votarem depois. Se preferir esperar, volte mais tarde e veja de novo.",
  start: "Começar em um aparelho compartilhado",
  startOwn: "Começar no meu próprio aparelho",
  sharedHelp: "Um aparelho compartilhado se bloqueia quando você para de usar esta página.",
  ownDevice: "Este aparelho é meu: não bloquear a página quando eu sair dela",
  idleTitle: "Você ainda está aí?",
  idleText:
    "Este aparelho pode ser compartilhado. Se ninguém o usar por mais {n} segundos, a página se bloqueará, para que ninguém mais veja a sua cédula.",
  idleStay: "Ainda estou aqui",

  contestOf: "Parte {n} de {total}",
  resumed: "Que bom que você voltou. As suas escolhas estão como você as deixou.",
  marksGone:
    "As escolhas feitas aqui antes foram apagadas, pois este aparelho pode ser compartilhado. Escolha de novo.",
  resumedChanged: "Que bom que você voltou. Uma candidatura que você escolheu foi retirada e saiu das suas escolhas.",
  rankHelp: "Selecione os nomes na sua ordem de preferência. Para remover um, selecione-o de novo.",
  rankAny: "Ordene quantos quiser.",
  seatsToFill: "Número de eleitos: {n}.",
  answersHelp: "Escolha as respostas que você apoia.",
  mostMarks: "Máximo de escolhas: {n}.",
  leastMarks: "Escolha pelo menos {n} ou deixe em branco.",
  tooFew: "Você fez menos escolhas que o necessário em “{name}”.",
  reopen: "Reabrir as candidaturas",
  reopenHelp: "Escolha esta opção para pedir novos candidatos. A vaga que ela ganhar fica sem ocupante.",
  limitLeast: "Vagas reservadas para “{tag}”: {n}.",
  limitMost: "Máximo de vagas para “{tag}”: {n}.",
  linked: "Quem se eleger em “{name}” não concorre aqui.",
  howCounted: "Como é feita a apuração",
  quickTitle: "Voto rápido",
  quickText:
    "A organização recomenda algumas escolhas. Você pode mandar preenchê-las onde não tiver escolhido nada. Depois verá a cédula inteira e poderá alterá-la antes de depositar.",
  quickDo: "Preencher as escolhas recomendadas",
  aboutStv:
    "Cada cédula conta para a sua primeira escolha. Ela só passa às seguintes quando essa escolha tem mais votos do que precisa, ou votos de menos para ganhar.",
  aboutScottish:
    "As regras são as das eleições municipais da Escócia: todas as cédulas de quem se elege participam da transferência dos votos que sobram.",
  aboutMeek:
    "As regras são as de Meek: quem se elege fica só com o necessário de cada cédula que recebe e passa o resto adiante.",
  aboutErs97:
    "As regras são as da Electoral Reform Society, de 1997: as últimas cédulas que chegam a quem se elege transferem os votos que sobram.",
  aboutApproval: "Cada escolha vale um voto, e ganha quem tem mais votos.",
  aboutLimits: "A apuração desconsidera o candidato cuja eleição violaria um limite de vagas.",
  aboutDeclaredTie:
    "Um empate final não é decidido por sorteio. Ele é anunciado e resolvido pelas regras da organização.",
  motionsTitle: "Propostas",
  ballotTitle: "Sua cédula",
  motionsHelp: "Escolha uma resposta para cada uma.",
  clearAnswer: "Apagar minha resposta",
  answeredCount: "Respondidas: {n} de {total}.",
  approveHelp: "Escolha os candidatos que você apoia.",
  motionHelp: "Escolha uma resposta.",
  motionMajority:
    "A proposta precisa de pelo menos {share} do total de votos a favor e contra. As abstenções não contam para nenhum lado.",
  motionQuorum: "Também é necessária esta participação mínima dos membros: {n}.",
  withdrawnList: "Candidaturas retiradas: {names}.",
  changedTitle: "A sua cédula mudou",
  changedText: "Esta página não a depositou. Confira as suas escolhas de novo.",
  changedEarly: "Confira as suas escolhas antes de depositá-la.",
  changedWithdrawal: "As candidaturas retiradas saem das suas escolhas.",
  changedBack: "O servidor da eleição foi restaurado, e uma alteração anterior na cédula pode não valer mais.",
  changedRead: "Já li",
  changedLateTitle: "A cédula mudou depois que você a depositou",
  changedLateText: "A sua cédula vale, como todas as que foram depositadas antes desta mudança.",
  changedLateWithdrawal:
    "A apuração desconsidera as candidaturas retiradas, e as suas outras escolhas continuam valendo.",
  shuffled: "Cada votante vê os candidatos em uma ordem diferente.",
  candidates: "Candidatos",
  statement: "Apresentação",
  statementOf: "Apresentação de {name}",
  yourRanking: "Sua ordem de preferência",
  rankingEmpty: "Ninguém ainda. A sua primeira escolha aparecerá aqui.",
  rankingHelp: "Para mover um candidato, mude o número dele.",
  rankedCount: "Ver sua ordem ({n})",
  placeOf: "Posição de {name}",
  rankedAs: "{name}, escolha {n}",
  remove: "Remover {name}",
  nowRanked: "{name} agora é a escolha {n}.",
  nowRemoved: "{name} saiu da sua ordem de preferência.",
  chosenCount: "Escolhas: {n} de até {total}.",
  tooMany: "Você não pode escolher mais. Antes, desfaça uma escolha.",
  clear: "Apagar minhas escolhas",
  cleared: "As suas escolhas foram apagadas.",
  undo: "Desfazer",
  undone: "A sua última alteração foi desfeita.",
  next: "Avançar",
  toReview: "Revisar a cédula",
  closesIn: "A votação se encerra em {time}",
  closesSoon: "A sua cédula só vale se você a depositar antes do encerramento.",
  closesByHand: "A comissão eleitoral pode encerrar a votação a qualquer momento.",
  closingTitle: "A votação está se encerrando",
  closingText: "Você ainda pode votar. Deposite a sua cédula agora.",
  reserveTitle: "Quer terminar em outro dispositivo?",
  reserveText:
    "Reserve a sua cédula agora e você poderá depositá-la até {time} depois do encerramento. Será preciso concluir neste navegador ou com o seu código de recuperação: sem um dos dois, você não poderá votar.",
  reserveDo: "Reservar minha cédula agora",
  inTime: "Você chegou a tempo e pode depositar a sua cédula neste navegador até {time} após o encerramento.",
  graceLeft: "Tempo restante: {time}.",
  extendedByOfficer: "A comissão eleitoral prorrogou a votação até {time}.",
  extendedForOutage:
    "A votação foi prorrogada até {time}, porque durante algum tempo não foi possível guardar cédulas.",
  extendedForEntrance:
    "A votação foi prorrogada até {time}, porque durante algum tempo os membros não conseguiram entrar ou abrir a cédula.",
  welcomeClosing:
    "Se você abriu a sua cédula neste navegador antes do encerramento, ou a reservou, ainda tem algum tempo para terminar. Digite o seu código para continuar.",

  reviewTitle: "Revise a sua cédula",
  notCast: "A sua cédula ainda não foi depositada",
  notCastText: "Depois de depositada, ela não pode ser alterada.",
  notCastHere: "Este navegador não depositou a sua cédula",
  notCastHereText:
    "Confira as suas escolhas e deposite a cédula. Se você já concluiu em outro aparelho, aquela cédula é mantida, e você verá o comprovante dela.",
  change: "Alterar",
  changeContest: "Alterar: {name}",
  blank: "Em branco",
  blankWarning: "Você deixou parte da cédula em branco",
  blankConfirm: "Quero deixar em branco",
  blankUnconfirmed: "Confirme que quer deixar em branco ou altere as suas escolhas.",
  cast: "Depositar minha cédula",
  encrypting: "Lacrando a sua cédula…",
  claiming: "Reservando a sua cédula…",
  claimed:
    "A sua cédula está reservada e só vale se você a depositar. Conclua neste navegador ou leve o seu código de recuperação.",
  recoveryTitle: "Concluir em outro aparelho",
  recoveryText:
    "Se esta página fechar antes de você ter um comprovante, use a sua carta de novo neste navegador. Em qualquer outro, você só poderá concluir se também tiver este código. Guarde-o em segredo.",
  recoveryCode: "Código de recuperação",
  backupWanted: "Salvar um arquivo de reserva, caso o envio seja interrompido",
  backupSaved: "A página salvou um arquivo de reserva, caso este navegador esqueça a sua cédula reservada.",
  recoveryNoReceipt: "Isto não é um comprovante. Você só precisa dele se o seu voto for interrompido.",
  recoveryFile: "Reserva para um voto não concluído",
  recoveryDownload: "Salvar em um arquivo",
  elsewhereTitle: "Eu concluí em outro aparelho?",
  elsewhereText:
    "O servidor que procurar a sua cédula pode ficar sabendo qual cédula lacrada é a sua, mas nunca o seu voto.",
  elsewhereDo: "Procurar minha cédula",
  elsewhereNone: "O registro público não contém nenhuma cédula sua.",
  slotUnknown: "Poucos servidores responderam. Tente de novo daqui a pouco.",
  copy: "Copiar",
  copied: "Copiado.",
  copyLeft: "A área de transferência ainda pode conter um código de verificação, que revela um voto.",
  copyEmpty: "Limpar a área de transferência",
  copyYourself: "O texto está selecionado. Copie-o com o seu navegador.",
  backToReview: "Voltar à revisão",
  castingTitle: "Depositando a sua cédula…",
  castingText: "Mantenha esta página aberta até o comprovante, em geral menos de {n} segundos.",
  queueLead: "Muitos membros estão votando agora, por isso você está em uma fila.",
  queueBusy: "Aguardando a sua vez",
  queueText:
    "A sua cédula ainda não foi depositada. Mantenha esta página aberta, e ela será depositada quando chegar a sua vez.",
  castingAsk: "Verificando se os servidores podem guardar a sua cédula",
  castingClaim: "Confirmando que você pode votar",
  castingWait: "Uma pausa, para manter o seu voto secreto",
  castingSend: "Enviando a sua cédula",
  castingSlow: "Está demorando mais que o normal",
  castingStalled:
    "Não há confirmação de que a sua cédula foi guardada. Os servidores da eleição estão fora do ar ou ocupados, ou esta página não consegue falar com eles. Ela continua tentando, e a sua cédula não pode contar duas vezes. Se outros sites também não abrirem, verifique a sua conexão.",
  castingOffline:
    "Não há confirmação de que a sua cédula foi guardada, porque este aparelho está sem conexão. Conecte-o de novo, e a página continuará. A sua cédula não pode contar duas vezes.",
  castingClosed:
    "A votação se encerrou, e esta página não tem comprovante. Mesmo assim, a sua cédula pode ter chegado a tempo.",
  castingAnothers:
    "Esta página está terminando primeiro de depositar uma cédula que alguém começou aqui. Deixe-a aberta.",
  castingOther:
    "O botão de depositar foi apertado antes em outra aba, com outras escolhas. É aquela cédula que está sendo depositada, e não as escolhas que você viu aqui.",
  savedText: "Agradecemos o seu voto. A sua cédula será contada.",
  sameText:
    "Ela foi depositada em outra aba, com as últimas escolhas que você viu aqui, e será contada. A referência dela é a que a outra aba mostrou.",
  earlierTitle: "Você já votou",
  earlierText: "A sua cédula está guardada e não pode ser alterada. Este é o comprovante.",
  olderText:
    "Uma cédula que você depositou antes está guardada, e é ela que vale. As escolhas que você fez depois em outra aba não valem.",
  otherText:
    "Uma cédula que você depositou antes está guardada, e é ela que vale. As últimas escolhas que você viu aqui não valem.",
  unknownText:
    "Uma cédula que você depositou antes está guardada, e é ela que vale. Esta página não consegue ver as escolhas dela, então não sabe se são as mesmas que você fez aqui.",
  yourReceipt: "Seu comprovante",
  receiptText: "Texto completo do comprovante",
  downloadReceipt: "Baixar o comprovante",
  print: "Imprimir",
  checkTitle: "Verifique seu voto",
  checkByLetter:
    "Se quiser, você pode conferir se a cédula guardada contém as suas escolhas. Abra o link de verificação da sua carta, se possível em um segundo aparelho, e digite lá este código.",
  checkByAddress:
    "Se quiser, você pode conferir se a cédula guardada contém as suas escolhas. Em um segundo aparelho, abra o endereço da votação, escolha “Verifique seu voto” e digite lá este código.",
  checkCode: "Código de verificação",
  checkCodeShow: "Mostrar meu código de verificação",
  checkCodeCare:
    "Este código mostra o seu voto a quem o tiver, por isso não o compartilhe. Ele não está no seu comprovante e some quando você fecha ou bloqueia esta página.",
  pinNote: "Se esta página se bloquear, o PIN {pin} ainda permite verificar o seu voto.",
  pinAsk: "Digite o PIN que aparecia acima de “Depositar minha cédula”",
  pinWrong: "Esse não é o seu PIN. Você tem três tentativas no total.",
  checkCodeAgain:
    "Para ver de novo o seu código de verificação, vá agora ao início e digite o código de cada uma das suas cartas.",
  checkCodeGoneTitle: "Onde está o meu código de verificação?",
  checkMissingTitle: "Não tenho código de verificação",
  checkMissingText:
    "Um código de verificação mostra um voto, por isso só a aba que depositou a cédula o guarda, e por pouco tempo. Sem ele o seu voto não pode ser verificado, mas a sua cédula continua guardada.",
  checkNeverOffered:
    "Avise a comissão eleitoral somente se você ficou na página do depósito até o comprovante, e ela não quis mostrar um código.",
  checkHelp:
    "Digite o código de verificação que apareceu com o seu comprovante para ver as escolhas da sua cédula guardada.",
  checkHelpUnlinked:
    "Digite um código de votação da sua carta e o código de verificação que veio com o seu comprovante.",
  checkHelpLink:
    "O link de verificação da sua carta é mais seguro, pois leva a um endereço diferente daquele em que você votou.",
  checkCodeLength: "Um código de verificação tem 40 letras e números. Confira se nenhum está faltando ou repetido.",
  checkCodeChecksum: "Este não é um código de verificação desta eleição. Compare-o com o que foi mostrado a você.",
  checkPrivacyTitle: "Quem pode ver o meu voto se eu o verificar?",
  checkPrivacyText:
    "Esta página não envia os seus códigos a ninguém. Mas quem administra o endereço dela poderia alterá-la e assim saber quem você é e como votou. Para evitar isso, use uma cópia desta página no seu próprio disco, obtida de alguém de confiança, ou o comando “hustings check”.",
  checkAsking: "Buscando a sua cédula…",
  checkedTitle: "A sua cédula guardada contém estas escolhas",
  checkedText: "Se são as que você fez, está tudo certo. Se não, o seu voto foi alterado: avise a comissão eleitoral.",
  checkFailedTitle: "A verificação falhou: comunique isso",
  checkFailedText:
    "Você digitou o código corretamente, mas ele não leva a uma cédula sua. O seu voto pode ter sido alterado. Confira se usou a sua própria carta e diga à comissão eleitoral onde você votou.",
  uncheckedTitle: "Não verificado: comunique isso",
  uncheckedText:
    "Se você copiou o código exatamente, a página que o forneceu pode estar escondendo um voto alterado. Diga à comissão eleitoral onde você votou.",
  checkBroken:
    "O seu voto ainda não foi verificado, porque os servidores não entregaram a sua cédula. Abra o link de verificação de novo mais tarde.",
  forget: "Encerrar e limpar este aparelho",
  forgetAskTitle: "Apagar o seu comprovante?",
  forgetAskText: "Você não o baixou, e a sua carta não o trará de volta. A sua cédula continua guardada.",
  forgetAnyway: "Apagar sem baixar",

  earlyTitle: "A votação ainda não abriu",
  earlyText:
    "O seu código está na lista de votantes. Volte quando a votação abrir, ou mantenha esta página aberta e ela avisará.",
  earlyRead: "Ler a cédula",
  earlyClaimTitle: "Opcional: votar depois, com mais privacidade",
  earlyClaimText:
    "Para ter mais privacidade, reserve a sua cédula agora e deposite-a dias depois. Será preciso concluir neste navegador ou com o seu código de recuperação: sem um dos dois, você não poderá votar.",
  earlyClaimStart: "Mostrar meu código de recuperação",
  earlyClaimWritten: "Já anotei",
  earlyClaimType: "Com base no que você anotou, digite os 8 caracteres que faltam acima",
  earlyClaimDo: "Reservar minha cédula",
  recoveryBad: "Este não é o código de recuperação certo. Compare-o com o que você anotou.",
  closedTitle: "A votação se encerrou",
  closedText: "Não é mais possível depositar cédulas, e este navegador não depositou nenhuma sua.",
  closedElsewhere:
    "Se você abriu a sua cédula antes do encerramento em outro navegador, ou por outro link, talvez ainda possa depositá-la por lá. Tente agora mesmo.",
  lostTitle: "A cédula que você depositou aqui foi perdida e não será contada",
  lostText:
    "O servidor da eleição perdeu cédulas, por isso a eleição terá de ser repetida. Avise a comissão eleitoral e aguarde um novo código de votação.",
  lateText: "A votação se encerrou antes de esta cédula chegar. Ela não foi guardada e não será contada.",
  lateClaimedText:
    "A votação se encerrou antes de a cédula deste navegador chegar. Se você concluiu em outro aparelho, aquela cédula está guardada e vale.",
  seeResult: "Acompanhe a apuração na página de resultados",
  usedTitle: "O seu código já foi usado",
  usedText:
    "Se você viu um comprovante, a sua cédula está guardada e não há mais nada a fazer. Sem comprovante, ela pode não estar guardada. Para manter o seu voto secreto, esta página não consegue encontrá-la pelo seu código.",
  usedClosedText:
    "A votação se encerrou. Se você viu um comprovante, a sua cédula entra na apuração. Sem comprovante, pode ser que não.",
  restoredText:
    "O servidor da eleição foi restaurado e pode ter perdido cédulas. Verifique o seu comprovante na página de resultados e use a sua carta mais recente.",
  usedChoices: "As escolhas feitas neste navegador não foram depositadas e não valem.",
  usedUnfinishedTitle: "Não concluí, ou preciso do meu comprovante",
  usedUnfinished:
    "Abra de novo o link da sua carta no navegador que você usou. Ou digite aqui o seu código de recuperação, para ver o comprovante ou concluir. Sem nenhum dos dois, ninguém pode concluir nem reiniciar o seu voto.",
  usedNotYouTitle: "Não fui eu",
  usedNotYou:
    "Avise a comissão eleitoral imediatamente. Diga que o uso do seu código é o número {n} do registro público. Um comprovante tem outro número.",
  oldCodeTitle: "Este código foi substituído",
  oldCodeText: "Nada foi depositado. Um novo código foi emitido para você: use a sua carta mais recente.",
  notOnRollTitle: "Este código não está na lista de votantes",
  notOnRollText: "Nada foi depositado. Confira se as cartas são suas e desta eleição, ou pergunte a quem as enviou.",
  faultTitle: "A falha é dos servidores da eleição",
  faultText:
    "As respostas deles não passaram nas verificações desta página, e você não tem comprovante. Tente de novo mais tarde e avise a comissão eleitoral.",
  excessText:
    "Com a sua, o registro público contém mais cédulas do que membros que começaram a votar. Isso prova que algumas foram forjadas, então nenhuma cédula pode ser contada. A culpa não é sua. Avise a comissão eleitoral.",
  tryAgain: "Tentar de novo",
  storageTitle: "Este navegador não consegue guardar o seu progresso",
  storageText:
    "A página parou para que o seu voto não se perca. Permita os dados de sites e tente de novo, ou abra o link da sua carta em outro navegador.",
  randomTitle: "Este navegador não consegue manter o seu voto secreto",
  randomText:
    "Ele não consegue lacrar a sua cédula com segurança, por isso a página parou. Use um navegador atualizado.",
  brokenTitle: "Algo deu errado",
  brokenText:
    "Você ainda não tem comprovante. Tente de novo: a página continua de onde parou, e nenhuma cédula pode contar duas vezes.",
};
