import type { MeetingMessages } from "./en.ts";

export const pt: MeetingMessages = {
  enterTitle: "Entrar na assembleia",
  enterOnce:
    "Esta aba guarda o seu código para todas as votações. Num aparelho compartilhado, toque em “Bloquear e sair” ao ir embora.",
  presentTitle: "Você está na assembleia",
  presentText: "Mantenha esta página aberta. Cada votação aparecerá aqui quando a presidência a abrir.",
  awaitingNext: "Aguardando a próxima votação",
  connecting: "Conectando à assembleia…",
  cutOff: "Esta página perdeu a conexão e pode estar atrasada em relação à assembleia. Ela continua tentando.",
  roundNumber: "Votação {n}",
  roundClosing: "A votação está prestes a se encerrar",
  roundSending: "Mantenha esta página aberta até o comprovante.",
  roundSaved: "Ela chegou a tempo. Agradecemos o seu voto.",
  roundLateTitle: "A sua cédula chegou tarde demais",
  roundDoubtTitle: "A sua cédula ainda não está confirmada",
  roundDoubtText:
    "A votação se encerrou, e esta página não tem comprovante. A sua cédula pode ter chegado a tempo. A página continua perguntando e avisará você.",
  roundVoidTitle: "Esta votação foi anulada",
  roundVoidText:
    "Nenhuma das suas cédulas é contada. Se a presidência repetir a pergunta, você precisará votar de novo.",
  roundOthersTitle: "Esta votação é para outros membros",
  roundOthersText: "O seu grupo de membros não vota nesta questão.",
  roundTakenTitle: "Outro aparelho está com a sua cédula",
  roundTakenText:
    "O seu código foi usado nesta votação em outro aparelho ou navegador, então vote lá. Se não foi você, ou se perdeu esse aparelho, peça um novo código no balcão de ajuda.",
  roundEarlierTitle: "O seu novo código vale a partir da próxima votação",
  roundEarlierText:
    "O seu código anterior já foi usado nesta votação. Se uma cédula foi enviada com ele, ela conta. Se não foi você, avise a presidência.",
  yieldingText:
    "Esta página agora deixa as suas cédulas para o outro aparelho. Para votar aqui, feche antes a página lá.",
  yieldingEnd: "Usar este aparelho a partir de agora",
  omitted:
    "Esta votação segue sem os servidores destas organizações: {names}. Ela continua secreta, a menos que todas as outras que embaralham as cédulas ajam em conjunto.",
  adjournedTitle: "A assembleia terminou",
  adjournedText: "Não haverá mais votações. Agradecemos a sua participação.",
  adjournedKeep: "Se quiser os seus comprovantes, baixe-os agora. Esta página não poderá ser aberta de novo.",
  pastTitle: "As suas cédulas anteriores",
  pastSaved: "Guardada a tempo",
  pastLate: "Chegou tarde e não é contada",
  pastDoubt: "Ainda não confirmada",
  pastVoid: "Anulada, não é contada",
  pastUncast: "Não depositada",
  newCode: "Tenho um novo código",
  checkRound: "Número da votação",
  checkNoRound: "Os servidores não mostraram nenhuma votação com esse número. Ele aparece acima do seu comprovante.",
};
