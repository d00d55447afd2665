package submission

// promoteLargeBatch moves to the front a batch that takes over half of limits, and that the candidates before it would
// leave no room for. Such a batch sorts last in every block, so a light load of other senders would exclude it until it
// expires. Their senders take turns.
func (q *Queue) promoteLargeBatch(candidates []candidateBatch, limits BlockLimits) {
	if q.promotionDelayBlocks > 0 {
		q.promotionDelayBlocks--
		return
	}
	getTurn := func(index int) uint32 {
		return uint32(candidates[index].entry.sender.member) - uint32(q.promotedSender) - 1
	} // It wraps around.
	selectedIndex := -1
	var total usage
	for index, candidate := range candidates {
		batchUsage := candidate.entry.usage
		if !batchUsage.isWithin(limits) {
			continue
		}
		total = total.addLimits(batchUsage)
		if !total.isWithin(limits) && !batchUsage.isWithin(limits.scaleLimits(1, 2)) && (selectedIndex < 0 || getTurn(index) < getTurn(selectedIndex)) {
			selectedIndex = index
		}
	}
	if selectedIndex >= 0 {
		q.promotionDelayBlocks, q.promotedSender = promotionIntervalBlocks-1, candidates[selectedIndex].entry.sender.member
		selected := candidates[selectedIndex]
		copy(candidates[1:], candidates[:selectedIndex])
		candidates[0] = selected
	}
}
