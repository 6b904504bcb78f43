package wording

// All but the English are model-translated, and the Portuguese is Brazilian.
var afterLoss = map[string]string{
	"en": "The election’s server failed earlier. If you had another code, it no longer works, and any online vote with it was lost.",
	"es": "El servidor de la elección ha fallado. Si tenía otro código, ya no sirve, y cualquier voto en línea con él se ha perdido.",
	"ar": "تعطّل خادم الانتخابات. إن كان لديك رمز آخر فلم يعد صالحًا، وقد فُقد أي تصويت به عبر الإنترنت.",
	"fr": "Le serveur de l’élection est tombé en panne. Si vous aviez un autre code, il ne fonctionne plus, et tout vote en ligne fait avec lui est perdu.",
	"de": "Der Server der Wahl ist ausgefallen. Falls Sie einen anderen Code hatten, gilt er nicht mehr, und eine damit online abgegebene Stimme ist verloren.",
	"pt": "O servidor da eleição falhou. Se você tinha outro código, ele não funciona mais, e qualquer voto on-line feito com ele se perdeu.",
}

// AfterLoss is PaperInDoubt for the sentence that goes with a code which a club's lost machine may have dealt before.
func AfterLoss(language, main string) string { return fixed(afterLoss, language, main) }
