"""What is read from tape and when: visits, budgets, bad media and replanning."""
